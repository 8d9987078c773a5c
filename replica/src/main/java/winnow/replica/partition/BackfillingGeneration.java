package winnow.replica.partition;

import java.util.Optional;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Replica;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * A new generation whose state is still fetching what came before its start. It follows the log and
 * is saved like any other, with a row that marks it. It answers nobody and replaces no other copy.
 */
final class BackfillingGeneration implements Replica.Filling {
  private static final byte[] KEY = Keys.of('U');
  private static final long FULL_DISK_POLL_MS = 500;

  private final Replica replica;
  private final Overlay rows;
  private final long start;
  private long tookAtMs;
  private boolean finished;

  private BackfillingGeneration(Replica replica, Overlay rows, long start) {
    this.replica = replica;
    this.rows = rows;
    this.start = start;
    tookAtMs = replica.loop().millis();
  }

  static KeyValues.Change mark(long start) {
    return new KeyValues.Change(KEY, new Encoder().number(start).toArray());
  }

  static boolean marks(KeyValueReader table) {
    return table.get(KEY) != null;
  }

  static Optional<BackfillingGeneration> in(Replica replica, Overlay rows) {
    return Optional.ofNullable(rows.get(KEY))
        .map(row -> new BackfillingGeneration(replica, rows, new Decoder(row).number()));
  }

  boolean isFinished() {
    return finished;
  }

  /** How long it has been since anything arrived. */
  long stalledMs() {
    return replica.loop().millis() - tookAtMs;
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public void awaitRoom() {
    while (replica.disk().isFull()) {
      replica.loop().sleep(FULL_DISK_POLL_MS);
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
