package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.SearchCalls.Sketch;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord.Lowered;

/**
 * Finds new supports for unseated objects without a climb. A picture that a live revision shows
 * simply moves up in rank, above that revision, and the few objects that rest on it move up too.
 *
 * <p>That proves nothing alive. It keeps the rule that a support ranks lower, so if the new support
 * turns out dead, the object is unseated again. An object is left as it is if its new support rests
 * on it, or if much else does.
 *
 * <p>Objects that have a build's rank may rest on each other, so with {@link SupportChains} one of
 * those needs only its own line, whatever rests on it.
 */
final class Raises {
  private static final int FIRST_REFERRERS = 2;
  private static final int WIDEN_BY = 8;
  private static final int PARTITIONS_A_REQUEST = 64;

  /** What ends within so many levels, and has so few objects, is cheaper to raise than to prove. */
  private static final int SMALL = 2;

  /** The lines of one unseated object, its own first. They must take effect together. */
  record Raise(List<Lowered> lines, boolean keepsRank) {}

  /**
   * What can be done for some objects.
   *
   * @param seated those that turn out to have a sound support
   * @param rest those for which there was no room
   */
  record Found(List<Raise> raises, IdSet seated, IdSet rest) {}

  /** An unseated object on its way up. */
  private static final class Riser {
    final Sketch row;
    final long formerSupport;
    final long[] referrers;
    final List<Lowered> lines = new ArrayList<>(1);
    int tried;
    long support = Lowered.NO_SUPPORT;
    Rank supportsRank = Rank.TOP;

    /** The lines whose objects' referents are to be read next, each with those. */
    List<Level> next = List.of();

    /** How many more referents it may read. */
    int room;

    boolean failed;
    boolean keepsRank;

    /** Whether its former support still refers to it, and is marked. */
    boolean hasFallen;

    Riser(Sketch row) {
      this.row = row;
      boolean namesSupport = row.supported() && row.referrers()[0] != Ids.ROOT;
      formerSupport = namesSupport ? row.referrers()[0] : Ids.ROOT;
      // A referrer that it refers to is likely to rest on it.
      LongArrayList others = new LongArrayList(row.referrers().length);
      for (int i = namesSupport ? 1 : 0; i < row.referrers().length; i++) {
        if (Arrays.binarySearch(row.referents(), row.referrers()[i]) < 0) {
          others.add(row.referrers()[i]);
        }
      }
      referrers = others.toLongArray();
    }

    boolean hasSupport() {
      return support != Lowered.NO_SUPPORT;
    }

    void keepRank() {
      lines.clear();
      lines.add(new Lowered(row.id(), row.rank(), support));
      next = List.of();
      failed = false;
      keepsRank = true;
    }

    boolean mayRestOnAnEqual() {
      return hasFallen
          && row.rank().equals(Rank.OLD)
          && supportsRank.equals(Rank.OLD)
          && (row.referents().length > 0 || !row.allReferents());
    }

    boolean isSmall() {
      return !failed && next.isEmpty() && lines.size() <= SMALL + 1;
    }
  }

  private record Level(Lowered line, long[] referents) {}

  private final RowSource source;
  private final CollectorTuning limits;
  private final int room;
  private final IdSet seated = new IdSet();
  private final IdSet rest = new IdSet();

  private Raises(RowSource source, int room) {
    this.room = room;
    this.source = source;
    limits = source.limits();
  }

  /**
   * In a fiber. Each raise is sound by itself, but two may name the same objects.
   *
   * @param room how many references the objects of one raise may have
   */
  static Found find(RowSource source, IdSet ids, int room) {
    return new Raises(source, room).find(ids);
  }

  private Found find(IdSet asked) {
    rest.addAll(asked);
    IdSet ids = rest.take(scaled(2L * limits.followRows()));
    List<Riser> all =
        read(ids, Integer.MAX_VALUE, Integer.MAX_VALUE).stream()
            .filter(Raises::isShown)
            .map(Riser::new)
            .toList();
    chooseSupports(all);
    all = all.stream().filter(Riser::hasSupport).toList();
    Long2IntOpenHashMap sharers = new Long2IntOpenHashMap();
    all.forEach(riser -> sharers.addTo(riser.support, 1));
    for (Riser riser : all) {
      // Lowering a support is done once for all who share it.
      riser.room = room / sharers.get(riser.support);
      if (riser.supportsRank.isBelow(riser.row.rank())) {
        riser.keepRank();
      } else {
        riser.next = new ArrayList<>(1);
        raise(riser, riser.row, riser.support, riser.supportsRank);
      }
    }
    raiseWhatRestsOn(all, SMALL);
    restOnEquals(all.stream().filter(Riser::mayRestOnAnEqual).toList());
    raiseWhatRestsOn(all, Integer.MAX_VALUE);
    return new Found(
        all.stream().filter(it -> !it.failed).map(it -> new Raise(it.lines, it.keepsRank)).toList(),
        seated,
        rest);
  }

  /** If most are not small, the others join them, since a raise would break the chains below it. */
  private void restOnEquals(List<Riser> all) {
    List<Riser> large = all.stream().filter(riser -> !riser.isSmall()).toList();
    List<Riser> risers = 2 * large.size() >= all.size() ? all : large;
    Long2LongMap proposed = new Long2LongOpenHashMap();
    risers.forEach(riser -> proposed.put(riser.row.id(), riser.support));
    SupportChains chains = new SupportChains(source, proposed);
    for (Riser riser : risers) {
      if (chains.holds(riser.row.id())) {
        riser.keepRank();
        rest.remove(riser.row.id());
      } else if (chains.waits(riser.row.id())) {
        riser.failed |= !riser.next.isEmpty();
      }
    }
  }

  /** Most have an unmarked referrer among their first. */
  private void chooseSupports(List<Riser> risers) {
    List<Riser> open = risers;
    for (int count = FIRST_REFERRERS; !open.isEmpty(); count *= WIDEN_BY) {
      LongArrayList wanted = new LongArrayList();
      List<Riser> asking = new ArrayList<>();
      for (Riser riser : open) {
        if (wanted.size() < mostRows()) {
          wanted.add(riser.tried == 0 ? riser.formerSupport : Ids.ROOT);
          forReferrers(riser, count, wanted::add);
          asking.add(riser);
        }
      }
      Long2ObjectMap<Sketch> rows = byId(wanted, 0);
      for (Riser riser : asking) {
        Sketch former = rows.get(riser.formerSupport);
        riser.hasFallen |= former != null && former.hidden();
        if (former != null && former.rank().maySupport(riser.row.rank())) {
          seated.add(riser.row.id());
          riser.tried = riser.referrers.length;
        } else {
          forReferrers(riser, count, id -> offer(riser, id, rows));
          riser.tried += count;
        }
      }
      open =
          asking.stream().filter(it -> !it.hasSupport() && it.tried < it.referrers.length).toList();
    }
  }

  private static void forReferrers(Riser riser, int count, LongConsumer action) {
    for (int i = riser.tried; i < Math.min(riser.tried + count, riser.referrers.length); i++) {
      action.accept(riser.referrers[i]);
    }
  }

  private static void offer(Riser riser, long referrer, Long2ObjectMap<Sketch> rows) {
    Rank rank =
        referrer == Ids.ROOT ? Rank.BOTTOM : Objects.requireNonNull(rows.get(referrer)).rank();
    if (rank.isBelow(riser.supportsRank)) {
      riser.support = referrer;
      riser.supportsRank = rank;
    }
  }

  /** Goes down a level at a time, and leaves some for another turn if it would hold too much. */
  private void raiseWhatRestsOn(List<Riser> risers, int depth) {
    List<Riser> open = unfinished(risers);
    for (int left = depth; left > 0 && !open.isEmpty(); left--, open = unfinished(open)) {
      long held = risers.stream().filter(it -> !it.failed).mapToLong(it -> it.lines.size()).sum();
      LongArrayList wanted = new LongArrayList();
      for (Riser riser : open) {
        if (held + wanted.size() < mostRows() || wanted.isEmpty()) {
          riser.next.forEach(level -> wanted.addElements(wanted.size(), level.referents()));
        } else {
          riser.failed = true;
          held -= riser.lines.size();
          rest.add(riser.row.id());
        }
      }
      Long2ObjectMap<Sketch> rows = byId(wanted, room);
      unfinished(open).forEach(riser -> descend(riser, rows));
    }
  }

  private static List<Riser> unfinished(List<Riser> risers) {
    return risers.stream().filter(it -> !it.failed && !it.next.isEmpty()).toList();
  }

  private void descend(Riser riser, Long2ObjectMap<Sketch> rows) {
    List<Level> levels = riser.next;
    riser.next = new ArrayList<>();
    for (Level level : levels) {
      Lowered above = level.line();
      for (long id : level.referents()) {
        Sketch row = rows.get(id);
        if (row != null
            && !row.hidden()
            && mayRestOn(row, above.id())
            && (!isShown(row) || !above.rank().isBelow(row.rank()))
            && riser.lines.stream().noneMatch(line -> line.id() == id)) {
          raise(riser, row, above.id(), above.rank());
        }
      }
    }
  }

  /** A sketch names the root before the support. */
  private static boolean mayRestOn(Sketch row, long referrer) {
    return !row.supported() || row.referrers()[0] == referrer || row.referrers()[0] == Ids.ROOT;
  }

  /** A rank as high as the commit's TID would hide the object from readers of the last verdict. */
  private void raise(Riser riser, Sketch row, long support, Rank supportsRank) {
    var line = new Lowered(row.id(), supportsRank.plus(Rank.GAP), support);
    riser.lines.add(line);
    riser.room -= row.referents().length;
    riser.failed |=
        row.id() == riser.support
            || !row.allReferents()
            || riser.room < 0
            || line.rank().major() >= source.view().lens().asOf();
    if (row.referents().length > 0) {
      riser.next.add(new Level(line, row.referents()));
    }
  }

  private long mostRows() {
    return scaled(6L * limits.followRows());
  }

  /** Fewer rows on a small heap. */
  private int scaled(long rows) {
    return Math.clamp(source.replica().heap().scaled(rows), 1, Integer.MAX_VALUE);
  }

  /** A row that is hidden or missing has the top rank. */
  private static boolean isShown(Sketch row) {
    return !row.rank().equals(Rank.TOP);
  }

  private Long2ObjectMap<Sketch> byId(LongArrayList ids, int referents) {
    IdSet all = IdSet.of(ids.toLongArray());
    all.remove(Ids.ROOT);
    Long2ObjectMap<Sketch> rows = new Long2ObjectOpenHashMap<>(ids.size());
    read(all, 1, referents).forEach(row -> rows.put(row.id(), row));
    return rows;
  }

  private List<Sketch> read(IdSet ids, int referrers, int referents) {
    List<Sketch> rows = new ArrayList<>();
    // With few partitions, few nodes share the rows of a round, and each sends them in one reply.
    int most =
        limits.followRows() * Math.ceilDiv(source.replica().partitions(), PARTITIONS_A_REQUEST);
    for (IdSet unread = ids.copy(); !unread.isEmpty(); ) {
      List<JudgeCalls.Sketches> replies =
          source.askEach(
              unread.take(most),
              (to, some) ->
                  new JudgeCalls.GetSketches(to, source.view(), some, referrers, referents));
      replies.forEach(reply -> rows.addAll(reply.rows()));
    }
    return rows;
  }
}
