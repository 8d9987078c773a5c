package winnow.store.repair;

import java.util.HashSet;
import java.util.Set;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.runtime.Gauge;
import winnow.runtime.Promise;
import winnow.store.Contents;
import winnow.store.segments.SegmentFiles;

/**
 * Holds the files against the rows without reading them. It finds a file that is missing or short
 * long before the scrub would, and reports the space that the file system counts for them, and how
 * much of it is dead.
 */
public final class FileCheck {
  /** The pause between rounds grows by this for each segment, so that their cost stays small. */
  private static final long PAUSE_MS_A_SEGMENT = 100;

  private final Replica replica;
  private final Contents contents;
  private final Gauge usedBytes;
  private final Gauge waitingBytes;

  /** A file stays short if the bodies at its end are lost or dead, and is reported only once. */
  private final Set<Long> reported = new HashSet<>();

  private final Promise<Boolean> checkedOnce = new Promise<>();

  public FileCheck(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    usedBytes = new Gauge(replica.counters(), "store_file_bytes");
    waitingBytes = new Gauge(replica.counters(), Upkeep.WAITING_BYTES);
  }

  public void start() {
    replica.loop().repeat(contents.tuning().checking().pauseMs(), this::round);
  }

  /** Whether every file has been looked at since the copy was opened. */
  public boolean hasCheckedOnce() {
    return checkedOnce.isDone();
  }

  /** In a fiber. Until then, a write could lengthen a short file that nobody has measured. */
  public void awaitCheckedOnce() {
    checkedOnce.await();
  }

  public void close() {
    usedBytes.show(0);
    waitingBytes.show(0);
  }

  private void round() {
    long end = Math.ceilDiv(contents.segments().written(), SegmentFiles.SEGMENT_BYTES);
    long[] segments = contents.space().segmentsBelow(end).toArray();
    long waiting = 0;
    // The newest comes first, before a save can lengthen it again.
    for (int i = segments.length - 1; i >= 0; i--) {
      contents.space().lengths(segments[i], contents.segments().written()).forEach(this::check);
      waiting += contents.space().waitingBytes(segments[i]);
      replica.paceBriefly(0);
    }
    waitingBytes.show(waiting);
    checkedOnce.complete(true);
    usedBytes.show(
        replica.loop().offload(() -> replica.disk().allocatedBytes(replica.filesFolder())).await());
    replica.loop().sleep(segments.length * PAUSE_MS_A_SEGMENT);
  }

  private void check(long file, long length) {
    if (contents.segments().hasShrunk(file)) {
      reported.add(file);
      report(file);
    } else if (contents.segments().size(file) >= length) {
      reported.remove(file);
    } else if (reported.add(file)) {
      report(file);
    }
  }

  private void report(long file) {
    contents.damage().checkAll(contents.segments().path(file) + " is missing or too short");
  }
}
