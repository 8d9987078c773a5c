package winnow.testkit.chaos.load;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.testkit.chaos.record.Space;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StatusRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/**
 * Gives the collector its time, reads every id that was handed out, and gives the stores theirs.
 * The waits end early when all looks well, but only the checker judges.
 */
final class LastLook {
  private static final int IDS_A_READ = 2000;

  private final Client.Shared shared;
  private final Wire wire;
  private final Recorder recorder;
  private final Warden warden;
  private final LongAdder liveObjects = new LongAdder();
  private final LongAdder liveBytes = new LongAdder();

  LastLook(Client.Shared shared, Recorder recorder, Warden warden) {
    this.shared = shared;
    this.wire = shared.wire();
    this.recorder = recorder;
    this.warden = warden;
  }

  void take() {
    for (long end = System.nanoTime() + shared.window().toNanos(); System.nanoTime() - end < 0; ) {
      wire.status();
      Time.sleep(Duration.ofMillis(500));
    }
    long start = System.nanoTime();
    await(start, this::noOrphanIsLeft);
    recorder.note(Entry.Kind.LAST_LOOK, "", "");
    wire.call(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance());
    readEverything();
    await(start, this::spaceIsBack);
  }

  private void await(long start, BooleanSupplier condition) {
    do {
      warden.tidyUp();
      for (int i = 0; i < 6; i++) {
        wire.status();
        Time.sleep(Duration.ofMillis(500));
      }
    } while (!condition.getAsBoolean() && Time.since(start).compareTo(Time.PROMISE) < 0);
  }

  private boolean noOrphanIsLeft() {
    return wire.audit()
        .filter(audit -> audit.getObjects() == audit.getReachable())
        .filter(audit -> hasJudged(audit.getReachable()))
        .isPresent();
  }

  private boolean hasJudged(long reachable) {
    return wire.status().filter(status -> status.getReachableObjects() == reachable).isPresent();
  }

  private boolean spaceIsBack() {
    return wire.status()
        .filter(status -> Space.of(status).holdsOnly(liveObjects.sum(), liveBytes.sum()))
        .isPresent();
  }

  private void readEverything() {
    var ids = new LongArrayList(new long[] {0});
    shared
        .allocated()
        .forEach(
            block ->
                LongStream.range(0, block.getCount()).forEach(i -> ids.add(block.getFirst() + i)));
    List<List<Long>> batches = Lists.partition(ids, IDS_A_READ);
    Parallel.each(batches.size(), 16, i -> read(batches.get(i)));
  }

  private void read(List<Long> ids) {
    var request = ReadRequest.newBuilder().addAllIds(ids).build();
    if (wire.call(WinnowGrpc.getReadMethod(), request) instanceof ReadReply reply) {
      for (StoredObject object : reply.getObjectsList()) {
        liveObjects.add(object.hasVersion() ? 1 : 0);
        liveBytes.add(object.getData().size());
      }
    }
  }
}
