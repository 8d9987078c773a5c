package winnow.replica.partition.generation;

import winnow.model.Lineage;
import winnow.model.Position;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.Notice;
import winnow.runtime.Keys;

/**
 * Where in the log a copy's rows stand. It is written in the same atomic write as they are, and a
 * table without one is an unfinished copy.
 *
 * @param placedAt the version of the newest topology known to give this node the partition
 * @param lineage the terms through which the rows came to {@code position}
 */
public record AppliedPosition(
    long position, Notice.Tick time, boolean paused, long placedAt, @Since(3) Lineage lineage) {
  private static final Codec<AppliedPosition> CODEC = Codec.of(AppliedPosition.class);

  public static byte[] key() {
    return Keys.of('B');
  }

  public static AppliedPosition start(long placedAt) {
    return new AppliedPosition(0, Notice.Tick.START, false, placedAt, Lineage.NONE);
  }

  public Position place() {
    return new Position(position, lineage.newest().id());
  }

  public static AppliedPosition decode(byte[] row) {
    return CODEC.decodeVersioned(row, "a partition");
  }

  public byte[] encode() {
    return CODEC.encodeVersioned(this);
  }
}
