package winnow.testkit.bench;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import winnow.testkit.Time;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Forest;
import winnow.testkit.graph.Session;
import winnow.testkit.measure.Phase;
import winnow.v1.StatusReply;
import winnow.v1.StoredObject;

/**
 * One detached {@link Archive}, followed from the end of its window.
 *
 * @param count the least that the cluster's count of reclaimed objects is once it has gone
 */
record Burst(Bench bench, Archive archive, long windowEnd, long count) {
  private static final int PROBES_A_BRANCH = 3;
  private static final int READ_SIZE = 500;

  static Burst detach(Bench bench, Archive archive, Edit edit) {
    bench.report().progress("detaching " + archive.subject().size() + " objects");
    long count = bench.reclaimed() + archive.subject().size();
    return new Burst(bench, archive, bench.session().windowEnd(archive.detach(edit)), count);
  }

  /** Follows it to the end, on a cluster that has nothing else to reclaim. */
  void follow() {
    Phase phase =
        Phase.of(
            bench.cluster(),
            () -> {
              awaitWindowEnd().awaitReclaimed();
              awaitPurged();
              bench.awaitCaughtUp();
            });
    bench.report().add("index rows read", "%s", phase.rowsReadFor(archive.subject().size()));
  }

  /** Waits for the window's end, and checks that the first branch has not gone before it. */
  Burst awaitWindowEnd() {
    Time.sleepUntil(windowEnd - Duration.ofMillis(200).toNanos());
    long top = archive.subject().id(0);
    if (Session.isReclaimed(bench.session().read(top).getFirst())) {
      Session.expectWindowOver(top, windowEnd);
    }
    Time.sleepUntil(windowEnd);
    return this;
  }

  /**
   * Waits until a sample from every branch is gone, and the cluster's count of reclaimed objects
   * has reached {@code count}. Reading all of them would take longer than the collector does; the
   * final check does that.
   */
  void awaitReclaimed() {
    await("all reclaimed", count);
  }

  /** For when some members are re-linked, so that the count is not known. */
  void awaitSampleGone(String name) {
    await(name, 0);
  }

  private void await(String name, long least) {
    LongArrayList probes = probes();
    Time.await(
        Time.PROMISE,
        () -> "the detached objects are not all reclaimed: " + status().getSummary(),
        () -> dropReclaimed(probes) && bench.reclaimed() >= least);
    bench.report().add(name, Time.since(windowEnd));
  }

  /** Waits until no store has work left from what is reclaimed now. */
  void awaitPurged() {
    long reclaimed = System.nanoTime();
    // A store's report of new work takes a heartbeat to arrive.
    Time.sleep(Duration.ofSeconds(1));
    Time.await(
        Time.PROMISE,
        () -> "the stores have not purged: " + status().getSummary(),
        () -> status().getPurgeLagMs() < Time.since(reclaimed).toMillis() - 1_000);
    bench.report().add("purged", Time.since(windowEnd));
  }

  private StatusReply status() {
    return bench.cluster().client().status();
  }

  private LongArrayList probes() {
    Forest subject = archive.subject();
    var numbers = LongArrayList.of(subject.foliage());
    for (int branch = 0; branch < subject.branches(); branch++) {
      numbers.add(subject.first(branch + 1) - 1);
      for (int i = 1; i < PROBES_A_BRANCH; i++) {
        numbers.add(subject.first(branch) + bench.random().nextInt(subject.branchSize()));
      }
    }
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
