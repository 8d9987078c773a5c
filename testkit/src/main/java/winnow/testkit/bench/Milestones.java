package winnow.testkit.bench;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.v1.StatusReply;

/** Notes how long after a detach it is judged, the judge has caught up, and the set is ready. */
final class Milestones implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);

  /** The judge has caught up once it is past what was newest so many polls ago. */
  private static final int POLLS_BEHIND = 4;

  private final Bench bench;
  private final Burst burst;
  private final CompletableFuture<Void> watching;
  private final Deque<Long> newest = new ArrayDeque<>();
  private Optional<Duration> verdict = Optional.empty();
  private Optional<Duration> caughtUp = Optional.empty();
  private Optional<Duration> ready = Optional.empty();
  private volatile boolean closed;

  Milestones(Bench bench, Burst burst) {
    this.bench = bench;
    this.burst = burst;
    watching = Parallel.start(this::watch);
  }

  @Override
  public void close() {
    closed = true;
    Parallel.join(watching);
    bench.report().figure("verdict_s", verdict);
    bench.report().figure("caught_up_s", caughtUp);
    bench.report().figure("ready_s", ready);
  }

  private void watch() {
    while (!closed && (caughtUp.isEmpty() || (ready.isEmpty() && isInWindow()))) {
      Time.sleep(POLL);
      look(bench.cluster().client().status());
    }
  }

  private void look(StatusReply status) {
    newest.add(status.getTid());
    long recent = newest.size() > POLLS_BEHIND ? newest.remove() : newest.element();
    if (verdict.isEmpty() && status.getJudgedTid() >= burst.tid()) {
      verdict = reached("the verdict is in");
    }
    if (caughtUp.isEmpty() && status.getJudgedTid() >= recent) {
      caughtUp = reached("the judge has caught up");
    }
    if (ready.isEmpty() && isInWindow() && isReady(status)) {
      ready = reached("the set is ready");
    }
  }

  private boolean isInWindow() {
    return Time.since(burst.windowEnd()).isNegative();
  }

  /** The status gives a set's bytes once it is whole and the stores have counted them. */
  private boolean isReady(StatusReply status) {
    return status.getSweepsList().stream()
            .filter(sweep -> sweep.getBytes() > 0)
            .mapToLong(StatusReply.Sweep::getObjects)
            .sum()
        >= burst.archive().subject().size();
  }

  private Optional<Duration> reached(String what) {
    bench.report().progress(what);
    return Optional.of(Time.since(burst.windowEnd()).plus(bench.session().window()));
  }
}
