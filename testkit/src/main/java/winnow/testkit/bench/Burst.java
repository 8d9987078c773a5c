package winnow.testkit.bench;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import winnow.testkit.Time;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Forest;
import winnow.testkit.graph.Session;
import winnow.testkit.measure.Phase;
import winnow.v1.StoredObject;

/**
 * One detached {@link Archive}. Its times count from the end of its window.
 *
 * @param count the least that the cluster's count of reclaimed objects is once it has gone
 */
record Burst(Bench bench, Archive archive, long tid, long windowEnd, long count) {
  private static final int PROBES = 2_000;
  private static final int READ_SIZE = 500;

  /** The last look before the window's end is taken this early. */
  private static final Duration LEAD = Duration.ofMillis(200);

  static Burst detach(Bench bench, Archive archive, Edit edit) {
    bench.report().progress("detaching " + archive.subject().size() + " objects");
    long count = bench.reclaimed() + archive.subject().size();
    Edit.Receipt detached = archive.detach(edit);
    return new Burst(bench, archive, detached.tid(), bench.session().windowEnd(detached), count);
  }

  /** Follows it to the end, on a cluster that has nothing else to reclaim. */
  Duration follow() {
    var reclaimed = new AtomicLong();
    Phase phase =
        Phase.of(
            bench.cluster(),
            () -> {
              reclaimed.set(awaitWindowEnd().awaitReclaimed().toNanos());
              awaitPurged();
              bench.awaitCaughtUp();
            });
    bench.report().add("index rows read", "%s", phase.rowsReadFor(archive.subject().size()));
    bench.report().figure("rows_per_dead", (double) phase.rowsRead() / archive.subject().size());
    return Duration.ofNanos(reclaimed.get());
  }

  /**
   * Waits for the window's end, and checks that the first branch has not gone before it. The result
   * does not count the other orphans that were reclaimed meanwhile.
   */
  Burst awaitWindowEnd() {
    Time.sleepUntil(windowEnd - LEAD.toNanos());
    long others = bench.reclaimed();
    boolean inWindow = Time.since(windowEnd).isNegative();
    long top = archive.subject().id(0);
    if (Session.isReclaimed(bench.session().read(top).getFirst())) {
      Session.expectWindowOver(top, windowEnd);
    }
    Time.sleepUntil(windowEnd);
    return inWindow
        ? new Burst(bench, archive, tid, windowEnd, others + archive.subject().size())
        : this;
  }

  /**
   * Waits until the cluster's count of reclaimed objects has reached {@code count}, and a sample of
   * the members reads as reclaimed. The final check reads them all.
   */
  Duration awaitReclaimed() {
    return await("all reclaimed", count);
  }

  /** For when some members are re-linked, so that the count is not known. */
  void awaitSampleGone(String name) {
    await(name, 0);
  }

  /** The time is taken before the reads that confirm it, so that it does not include them. */
  private Duration await(String name, long least) {
    LongArrayList probes = probes();
    var seen = new AtomicLong();
    Time.await(
        Time.PROMISE,
        () -> "the detached objects are not all reclaimed",
        () -> {
          long reclaimed = bench.reclaimed();
          seen.set(System.nanoTime());
          return reclaimed >= least && dropReclaimed(probes);
        });
    Duration after = Duration.ofNanos(seen.get() - windowEnd);
    bench.report().add(name, after);
    bench.report().figure("reclaimed_s", after);
    return after;
  }

  void awaitPurged() {
    bench.awaitPurged(windowEnd);
  }

  private LongArrayList probes() {
    Forest subject = archive.subject();
    var numbers = LongArrayList.toList(bench.random().longs(PROBES, 0, subject.foliage()));
    numbers.add(subject.foliage());
    numbers.add(subject.foliage() - 1);
    return numbers;
  }

  /**
   * Reads on from the end of the list until it meets an object that is still there. The reads start
   * small, so that waiting adds next to nothing to the load that is being measured.
   */
  private boolean dropReclaimed(LongArrayList numbers) {
    for (int size = 1; !numbers.isEmpty(); size = Math.min(READ_SIZE, 2 * size)) {
      var tail = numbers.subList(Math.max(0, numbers.size() - size), numbers.size());
      long[] asked = tail.toLongArray();
      tail.clear();
      int done = numbers.size();
      List<StoredObject> read =
          bench.session().read(Arrays.stream(asked).map(archive.subject()::id).toArray());
      for (int i = 0; i < asked.length; i++) {
        if (!Session.isReclaimed(read.get(i)) && !archive.survives(asked[i])) {
          numbers.add(asked[i]);
        }
      }
      if (numbers.size() > done) {
        return false;
      }
    }
    return true;
  }
}
