package winnow.collector.rebuild;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import winnow.model.Member;
import winnow.model.log.LedgerRecord;
import winnow.model.message.BuildCalls;
import winnow.model.message.BuildCalls.Attempt;
import winnow.model.message.BuildCalls.Owner;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

/**
 * This collector's turn as the one owner of a build. The log says which build stands and who owns
 * it. Only the owner may finish the build or give it up, and it asks the ledger before either.
 */
final class BuildOwnership {
  /** A turn begins as {@link #OWNED}, and each other state is final. */
  enum State {
    OWNED,
    /** Another collector goes on under the same marker. */
    MOVED,
    /** The index is built, or the ledger wants another build. */
    ENDED,
    /** The work is known to be lost, so this collector asks for a new marker. */
    LOST,
    /** The same, because the audit has found a fault. */
    WRONG,
    /** The same, for a lasting lack of room, so the next attempt does without the window. */
    CRAMPED
  }

  private static final long RETRY_MS = 1_000;
  private static final long REPORT_MS = 2_000;
  private static final int REPORT_ATTEMPTS = 3;

  /** An owner that cannot reach the ledger cannot finish, so it lets its deputy try. */
  private static final long CUT_OFF_MS = 20_000;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final Supplier<List<String>> others;
  private final Progress from;
  private final BuildCalls.Build build;

  /** Its upper half tells the collector, and its lower half the turn. */
  private final long name;

  private State state = State.OWNED;
  private Optional<String> deputy;
  private long confirmedAtMs;
  private boolean lacksCheckpoints;

  /**
   * In a fiber: claims the build, and throws Unavailable unless that succeeds.
   *
   * @param others the collectors that could be its deputy, best first
   */
  BuildOwnership(
      Loop loop,
      Network network,
      Cluster cluster,
      Member self,
      Supplier<List<String>> others,
      Progress from) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.others = others;
    this.from = from;
    build = cluster.askLedger(new BuildCalls.GetBuild(from.marker()));
    name =
        (long) self.name().hashCode() << Integer.SIZE
            | loop.random().nextLong() >>> Integer.SIZE
            | 1;
    deputy = others.get().stream().findFirst();
    cluster.submit(claim(false));
    askTheLedger();
    require();
  }

  /** In a fiber: the build that stands, if one is wanted. */
  static Optional<Attempt> wanted(Cluster cluster) {
    return cluster.askLedger(new LedgerCalls.GetNewest()).rebuilding()
        ? Optional.of(cluster.askLedger(new BuildCalls.GetAttempt()))
        : Optional.empty();
  }

  static boolean isOf(Owner owner, Member collector) {
    return owner.name() >> Integer.SIZE == collector.name().hashCode();
  }

  Progress from() {
    return from;
  }

  BuildCalls.Build build() {
    return build;
  }

  State state() {
    return state;
  }

  boolean isOwned() {
    return state == State.OWNED;
  }

  /** Whether the other collectors should leave the build to this one. */
  boolean isAsserted() {
    return isOwned() && loop.millis() - confirmedAtMs < CUT_OFF_MS;
  }

  void end(State outcome) {
    if (isOwned()) {
      state = outcome;
    }
  }

  void require() {
    if (!isOwned()) {
      throw new Unavailable(
          state == State.MOVED ? "another collector has taken it over" : "it is not wanted");
    }
    if (lacksCheckpoints) {
      throw new Unavailable("the stores have lost its checkpoints");
    }
  }

  /**
   * Makes the work fail at its next {@link #require}. The turn lasts until then, or a deputy would
   * take the lost attempt over before this collector has asked for a new one.
   */
  void noteLostCheckpoints() {
    lacksCheckpoints = true;
  }

  /** In a fiber: makes a call that may take minutes, and stops waiting for it if the turn ends. */
  <T> T await(Supplier<T> call) {
    Promise<T> reply = loop.fork(call);
    while (!reply.doneWithin(RETRY_MS)) {
      require();
    }
    return reply.await();
  }

  /** In a fiber: learns whether the turn has ended. */
  Owner askTheLedger() {
    Attempt attempt = wanted(cluster).orElse(new Attempt(0, Owner.NONE));
    if (attempt.marker() != from.marker()) {
      end(State.ENDED);
    } else if (attempt.owner().name() != name) {
      end(State.MOVED);
    }
    confirmedAtMs = loop.millis();
    return attempt.owner();
  }

  /** In a fiber: whether the build is still this collector's, however long the answer takes. */
  boolean confirm() {
    if (isOwned()) {
      Retries.untilAnswered(loop, RETRY_MS, this::askTheLedger);
    }
    return isOwned();
  }

  /** In a fiber. Returns whether a deputy has heard it. One that is silent is replaced. */
  boolean report(Progress progress) {
    if (!isAsserted()) {
      return false;
    }
    Optional<String> asked = deputy;
    var answers =
        network.canvass(asked.stream().toList(), new RebuildScheduler.Report(progress), REPORT_MS);
    if (answers.values().stream().anyMatch(RebuildScheduler.Heard::takenOver)) {
      end(State.MOVED);
    }
    if (answers.isEmpty() && deputy.equals(asked)) {
      List<String> up = others.get();
      int next = asked.map(up::indexOf).orElse(-1) + 1;
      deputy = up.isEmpty() ? Optional.empty() : Optional.of(up.get(next % up.size()));
    }
    return isOwned() && !answers.isEmpty();
  }

  /** In a fiber: the same, with a few attempts. */
  boolean reportFirmly(Supplier<Progress> progress) {
    return IntStream.range(0, REPORT_ATTEMPTS).anyMatch(_ -> report(progress.get()));
  }

  /** In a fiber: leaves the build to a deputy, if one answers. Returns whether the turn is over. */
  boolean handOver(Supplier<Progress> progress) {
    if (reportFirmly(progress)) {
      end(State.MOVED);
    }
    return !isOwned();
  }

  /**
   * In a fiber, once the copies are written: whether this owner is the first to say so. Only that
   * one may run the {@link BuildFlood}.
   */
  boolean claimTheHints() {

    Retries.untilAnswered(loop, RETRY_MS, () -> cluster.submit(claim(true)));
    return Retries.untilAnswered(loop, RETRY_MS, this::askTheLedger).writtenBy() == name;
  }

  private LedgerRecord.ClaimBuild claim(boolean written) {
    return new LedgerRecord.ClaimBuild(from.marker(), name, from.takeovers(), written);
  }
}
