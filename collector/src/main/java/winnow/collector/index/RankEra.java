package winnow.collector.index;

import winnow.model.Rank;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Lets a partition forget its ranks without touching a row. It must when another partition is built
 * again, since that one's ranks were part of the same order. Supports stay true, and so the index
 * is as after a build, where all old objects share {@link Rank#OLD}.
 *
 * <p>Of the stored ranks through {@code through}, those that were given before the era read as
 * {@code OLD}. Later ones are stored {@code shift} lower, which is below all of those. Objects that
 * were born after {@code through} keep their ranks.
 *
 * @param marker where the era began, or 0
 */
record RankEra(long marker, long through, long shift) {
  private static final RankEra FIRST = new RankEra(0, 0, 0);
  private static final byte[] KEY = Keys.of('k', 1);
  private static final Codec<RankEra> CODEC = Codec.of(RankEra.class);

  /** No rank falls so far below {@code OLD}: a path to the root goes down by one at most. */
  private static final long DEEPEST_FALL = 1L << 46;

  static RankEra in(KeyValueReader stored) {
    byte[] saved = stored.get(KEY);
    return saved == null ? FIRST : CODEC.decode(saved);
  }

  /** There is room for about 4,000 eras. A copy that is built starts at the first again. */
  RankEra next(long newMarker, long judged) {
    return new RankEra(newMarker, judged, Math.addExact(shift, judged + DEEPEST_FALL));
  }

  void save(Rows stored) {
    stored.put(KEY, CODEC.encode(this));
  }

  Row read(Row stored) {
    Rank rank = stored.rank();
    if (!concerns(rank)) {
      return stored;
    }
    boolean forgotten = rank.major() > through - shift;
    return stored.with(
        stored.hints(), forgotten ? Rank.OLD : new Rank(rank.major() + shift, rank.minor()));
  }

  Row toStore(Row row) {
    Rank rank = row.rank();
    return concerns(rank)
        ? row.with(row.hints(), new Rank(rank.major() - shift, rank.minor()))
        : row;
  }

  private boolean concerns(Rank rank) {
    return marker != 0 && rank.major() <= through && !rank.equals(Rank.OLD);
  }
}
