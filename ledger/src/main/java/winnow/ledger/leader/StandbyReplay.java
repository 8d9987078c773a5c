package winnow.ledger.leader;

import java.util.Optional;
import winnow.ledger.StandbyCalls;
import winnow.ledger.StandbyCalls.Answer;
import winnow.ledger.StandbyCalls.Stage;
import winnow.ledger.leader.commit.Backpressure;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.state.LedgerState;
import winnow.model.IdLine;
import winnow.model.Standby;
import winnow.model.SweepLimit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.Followed;
import winnow.model.log.Notice;
import winnow.model.message.Safeguards;
import winnow.model.message.Status;
import winnow.runtime.Loop;

/**
 * Lets one follower write a standby's objects, and promotes the standby.
 *
 * <p>A standby is an import that stays open after its Base, so it refuses all that an import does.
 * It has no index. Each step's records end with a {@link Followed}, which commits in one batch with
 * the last of them.
 */
final class StandbyReplay {
  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final Imports imports;
  private final Backpressure backpressure;
  private final OpenSweeps sweeps;
  private final ClusterController controller;

  /** As it will be once all that is appended has committed. */
  private Optional<Followed> last;

  StandbyReplay(
      Loop loop,
      Sequencer sequencer,
      LedgerState state,
      Imports imports,
      Backpressure backpressure,
      OpenSweeps sweeps,
      ClusterController controller) {
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    this.imports = imports;
    this.backpressure = backpressure;
    this.sweeps = sweeps;
    this.controller = controller;
    last = state.followed();
  }

  /** In a fiber, as are all that follow. */
  StandbyCalls.State get() {
    return confirmed(new StandbyCalls.State(stage(), last.stream().toList()));
  }

  Answer begin(StandbyCalls.Begin request) {
    if (!imports.isLoading(request.tid())) {
      return confirmed(new StandbyCalls.Refused("no import is under way at " + request.tid()));
    }
    imports.endInAStandby();
    return log(new Followed(0, 0, request.start()));
  }

  StandbyCalls.State claim(StandbyCalls.Claim request) {
    if (stage() == Stage.FOLLOWING && last.orElseThrow().follower() != request.follower()) {
      log(new Followed(request.follower(), 0, last.orElseThrow().standby()));
    }
    return get();
  }

  Answer step(StandbyCalls.Step request) {
    boolean writes = !request.objects().versions().isEmpty();
    boolean reclaims = !request.reclaimed().isEmpty();
    String delay = writes ? backpressure.awaitTurn() : "";
    Followed next = request.next();
    if (stage() != Stage.FOLLOWING) {
      return confirmed(notFollowing());
    }
    Followed before = last.orElseThrow();
    if (next.follower() != before.follower() || next.step() > before.step() + 1) {
      return confirmed(
          new StandbyCalls.Refused(
              "another follower has taken over, or the ledger was recovered to an earlier state"));
    }
    if (next.step() <= before.step()) {
      return confirmed(new StandbyCalls.Done(sequencer.newest()));
    }
    Optional<String> obstacle =
        Optional.of(delay)
            .filter(it -> !it.isEmpty())
            .or(() -> reclaims ? objectionToReclaiming() : Optional.empty())
            .or(() -> writes ? backpressure.admit(request.objects()) : Optional.empty());
    if (obstacle.isPresent()) {
      return confirmed(new StandbyCalls.NotNow(obstacle.get()));
    }
    if (writes) {
      sequencer.appendAbove(next.standby().primary().position(), _ -> request.objects());
    }
    if (reclaims) {
      imports.appendReclaiming(request.reclaimed(), /* lazy= */ true);
    }
    return log(next);
  }

  Answer mark() {
    return stage() == Stage.FOLLOWING
        ? new StandbyCalls.Done(sequencer.append(new Notice.Marker()).await())
        : confirmed(notFollowing());
  }

  Answer promote() {
    controller.awaitPlaced();
    if (stage() == Stage.PROMOTED) {
      return confirmed(new StandbyCalls.Done(last.orElseThrow().standby().place().through()));
    }
    if (stage() != Stage.FOLLOWING) {
      return confirmed(notFollowing());
    }
    Standby standby = last.orElseThrow().standby();
    long through = standby.place().through();
    if (!standby.place().isWhole()) {
      return confirmed(
          new StandbyCalls.NotNow(
              "it has applied only a part of what follows TID %d. Run 'winnow restore --follow' until it has the rest"
                  .formatted(through)));
    }
    Standby.Primary primary = standby.primary();
    primary.safeguards().forEach(this::takeOver);
    long now = sequencer.appendAbove(primary.position(), _ -> last.orElseThrow()).tid();
    long nextId = IdLine.afterRestore(primary.nextId(), primary.position(), now, loop.random());
    imports.promote(
        new LedgerRecord.Promoted(nextId),
        "the database was promoted from a standby, as of TID " + through);
    return confirmed(new StandbyCalls.Done(through));
  }

  /** The lag is worked out here, so that it grows when the follower has died. */
  Status.Standby describe() {
    if (!state.lastImport().isStandby()) {
      return Status.Standby.NONE;
    }
    Standby standby = state.followed().orElseThrow().standby();
    long lagMs = Math.max(0, (loop.wallMicros() - standby.currentAt()) / 1_000);
    return new Status.Standby(standby.place().through(), lagMs);
  }

  /** Only here is it known at which TID the standby stops, and so which settings it must get. */
  private void takeOver(Safeguards old) {
    Safeguards own = state.safeguards();
    Safeguards wanted = own.takingOverFrom(old);
    if (wanted.graceMs() != own.graceMs()) {
      sweeps.changeWindow(wanted.graceMs(), new LedgerRecord.SetGrace(wanted.graceMs()));
    }
    if (!wanted.sweepLimit().equals(own.sweepLimit())) {
      sweeps.endSweepsBefore(
          new LedgerRecord.SetSweepLimit(SweepLimit.parse(wanted.sweepLimit()).orElseThrow()));
    }
  }

  private Optional<String> objectionToReclaiming() {
    return sweeps.isStopped()
        ? Optional.of("the primary has reclaimed objects, and a pause or a hold keeps them here")
        : Optional.empty();
  }

  private Stage stage() {
    LedgerState.Import load = imports.current();
    if (last.isEmpty()) {
      return Stage.NO_STANDBY;
    }
    return load.isStandby() ? Stage.FOLLOWING : load.open() ? Stage.LOADING : Stage.PROMOTED;
  }

  private Answer notFollowing() {
    return new StandbyCalls.Refused(
        switch (stage()) {
          case LOADING -> "the standby is not loaded yet; run 'winnow restore --follow'";
          case PROMOTED -> "the standby has been promoted";
          case NO_STANDBY, FOLLOWING -> "this cluster is not a standby";
        });
  }

  private Answer log(Followed next) {
    last = Optional.of(next);
    return new StandbyCalls.Done(sequencer.append(next).await());
  }

  private <T> T confirmed(T answer) {
    sequencer.confirm();
    return answer;
  }
}
