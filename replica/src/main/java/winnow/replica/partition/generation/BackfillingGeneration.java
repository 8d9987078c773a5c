package winnow.replica.partition.generation;

import java.util.Arrays;
import java.util.Optional;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.ErasurePatience;
import winnow.replica.Replica;
import winnow.replica.partition.Lane;
import winnow.replica.partition.Siblings;
import winnow.replica.partition.rows.Overlay;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;

/**
 * A generation whose state is still fetching what came before its start: all of it if the
 * generation is new, and what it missed if it is catching up. It follows the log and is saved like
 * any other, with a row that marks it. It answers nobody and replaces no other copy.
 */
public final class BackfillingGeneration implements Replica.Filling {
  private static final byte[] KEY = Keys.of('U');
  private static final int RECLAIM_BYTES_A_STEP = 4_096;
  private static final long POLL_MS = 500;

  /** By block: the ids that were reclaimed in the missed stretch, until the state takes them. */
  private static final char MISSED_RECLAIMS = '>';

  private final Replica replica;
  private final Lane<?> lane;
  private final Siblings siblings;
  private final Overlay rows;
  private final long start;
  private final long since;
  private final long sinceMs;
  private long nextBlock;
  private long tookAtMs;
  private boolean hasTurn;
  private boolean finished;

  private BackfillingGeneration(
      Replica replica, Lane<?> lane, Siblings siblings, Overlay rows, Decoder mark) {
    this.lane = lane;
    this.siblings = siblings;
    this.replica = replica;
    this.rows = rows;
    start = mark.number();
    since = mark.remaining() > 0 ? mark.number() : 0;
    sinceMs = mark.remaining() > 0 ? mark.number() : 0;
    tookAtMs = replica.loop().millis();
  }

  public static KeyValues.Change mark(long start) {
    return new KeyValues.Change(KEY, new Encoder().number(start).toArray());
  }

  /** The mark of a generation that skips the log from {@code since} to {@code start}. */
  public static KeyValues.Change mark(long start, AppliedPosition since) {
    return new KeyValues.Change(
        KEY,
        new Encoder()
            .number(start)
            .number(since.position())
            .number(since.time().clockMs())
            .toArray());
  }

  static KeyValues.Change unmark() {
    return new KeyValues.Change(KEY, null);
  }

  static boolean unmarks(KeyValues.Change change) {
    return change.value() == null && Arrays.equals(change.key(), KEY);
  }

  /** The ids must share a block. */
  public static KeyValues.Change missedReclaims(IdSet ids) {
    return new KeyValues.Change(
        Keys.of(MISSED_RECLAIMS, Ids.block(ids.last())), new Encoder().ids(ids).toArray());
  }

  static boolean marks(KeyValueReader table) {
    return table.get(KEY) != null;
  }

  public static Optional<BackfillingGeneration> in(
      Replica replica, Lane<?> lane, Siblings siblings, Overlay rows) {
    return Optional.ofNullable(rows.get(KEY))
        .map(row -> new BackfillingGeneration(replica, lane, siblings, rows, new Decoder(row)));
  }

  public boolean isFinished() {
    return finished;
  }

  public boolean hasTurn() {
    return hasTurn;
  }

  /** How long it has been since anything arrived. */
  public long stalledMs() {
    return replica.loop().millis() - tookAtMs;
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long since() {
    return since;
  }

  @Override
  public long sinceMs() {
    return sinceMs;
  }

  @Override
  public IdSet takeMissedReclaims() {
    RowPage page =
        RowPage.read(
            rows,
            Keys.of(MISSED_RECLAIMS, nextBlock),
            Keys.after(MISSED_RECLAIMS),
            RECLAIM_BYTES_A_STEP);
    IdSet ids = new IdSet();
    for (RowPage.Row row : page.rows()) {
      ids.addAll(new Decoder(row.value()).ids());
      rows.delete(row.key());
      nextBlock = Keys.number(row.key(), 0) + 1;
    }
    return ids;
  }

  @Override
  public void awaitTurn() {
    lane.awaitNoFilling(replica.loop());
    hasTurn = true;
    tookAtMs = replica.loop().millis();
  }

  @Override
  public void awaitErasure() {
    ErasurePatience patience = replica.tuning(ErasurePatience.STANDARD);
    replica.loop().sleep(patience.afterOpeningMs());
    while (!finished
        && (replica.time().clockMs() - sinceMs < patience.afterLeavingMs()
            || !siblings.areEnough(siblings.serving(), start))) {
      replica.loop().sleep(POLL_MS);
    }
  }

  @Override
  public void awaitRoom() {
    while (replica.disk().isFull()) {
      replica.loop().sleep(POLL_MS);
    }
    replica.pace(0);
  }

  @Override
  public void took(long bytes) {
    rows.charge(bytes);
    replica.counters().get("replica_bytes_copied").add(bytes);
    tookAtMs = replica.loop().millis();
  }

  @Override
  public void finish() {
    rows.delete(KEY);
    replica.awaitSaved();
    finished = true;
  }
}
