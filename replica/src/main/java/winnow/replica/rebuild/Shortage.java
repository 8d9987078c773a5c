package winnow.replica.rebuild;

import java.util.OptionalLong;
import winnow.model.message.Heartbeat;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Gauge;

/** Remembers that a copy's last build ran out of room, and shows it in the node's counters. */
public final class Shortage {
  /** Another attempt is worth its cost once the free space has grown by this fraction. */
  private static final int GROWTH_DIVISOR = 16;

  private final Disk disk;
  private final Gauge shown;
  private OptionalLong tooLittleBytes = OptionalLong.empty();

  public Shortage(Disk disk, Counters counters) {
    this.disk = disk;
    shown = new Gauge(counters, Heartbeat.BUILDS_WITHOUT_ROOM);
  }

  /** A build that began with so much free has run out. */
  public void note(long freeBytes) {
    tooLittleBytes = OptionalLong.of(freeBytes);
    shown.show(1);
  }

  public void end() {
    tooLittleBytes = OptionalLong.empty();
    shown.show(0);
  }

  /** Whether another attempt would have hardly more room than the one that ran out. */
  public boolean lasts() {
    return tooLittleBytes.stream()
        .anyMatch(bytes -> disk.freeBytes() <= bytes + bytes / GROWTH_DIVISOR);
  }
}
