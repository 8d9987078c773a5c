package winnow.database.ledger.leader;

import winnow.database.ledger.state.GraceClock;
import winnow.database.ledger.state.LedgerState;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.Order;

/** Carries out operators' orders. Giving one twice is the same as giving it once. */
final class Orders {
  private static final int MAX_TEXT_CHARS = 200;
  private static final int MAX_HOLDS = 1_000;
  private static final long MAX_HOLD_MS = 365L * 24 * 3_600_000;
  private static final String DONE = "";

  private final Sequencer sequencer;
  private final LedgerState state;
  private final Timekeeper timekeeper;
  private final OpenSweeps sweeps;
  private final Steward steward;

  Orders(
      Sequencer sequencer,
      LedgerState state,
      Timekeeper timekeeper,
      OpenSweeps sweeps,
      Steward steward) {
    this.sequencer = sequencer;
    this.state = state;
    this.timekeeper = timekeeper;
    this.sweeps = sweeps;
    this.steward = steward;
  }

  Order.Answer carryOut(Order.Give request) {
    sequencer.confirm();
    return new Order.Answer(
        switch (request.order()) {
          case Order.Pause pause -> pause(pause.reason());
          case Order.Resume _ -> done(sweeps.resume());
          case Order.Hold hold -> hold(hold);
          case Order.ReleaseHold release ->
              done(sequencer.append(new LedgerRecord.ReleaseHold(release.name())));
          case Order.SetGrace grace -> setGrace(grace.graceMs());
          case Order.SetSweepLimit limit ->
              limit.objects() < 1
                  ? "the sweep limit must be at least 1 object"
                  : done(sequencer.append(new LedgerRecord.SetSweepLimit(limit.objects())));
          case Order.Approve approve ->
              sweeps.approve(approve.sweep())
                  ? DONE
                  : "no sweep " + approve.sweep() + " is open; status lists those that are";
          case Order.Rebuild _ ->
              state.lastImport().open()
                  ? "an import is under way; the index is built when it ends"
                  : done(
                      sequencer.append(new LedgerRecord.WantRebuild("an operator asked for it")));
          case Order.Drain drain -> steward.drain(drain.node());
        });
  }

  private String pause(String reason) {
    if (reason.length() > MAX_TEXT_CHARS) {
      return "a pause's reason may have at most " + MAX_TEXT_CHARS + " characters";
    }
    return done(
        sweeps.pause(new Notice.Pause(reason.isBlank() ? "paused by an operator" : reason)));
  }

  private String hold(Order.Hold hold) {
    if (hold.name().isBlank() || hold.name().length() > MAX_TEXT_CHARS) {
      return "a hold needs a name of 1 to " + MAX_TEXT_CHARS + " characters";
    }
    if (hold.lifetimeMs() < 1 || hold.lifetimeMs() > MAX_HOLD_MS) {
      return "a hold must last between 1 ms and 365 days";
    }
    if (state.holds().stream().filter(other -> !other.name().equals(hold.name())).count()
        >= MAX_HOLDS) {
      return "there are " + MAX_HOLDS + " holds already; release one first";
    }
    timekeeper.inTurn(
        () ->
            new LedgerRecord.Hold(
                hold.name(), state.clock().time().floor(), timekeeper.nowMs() + hold.lifetimeMs()));
    return DONE;
  }

  private String setGrace(long graceMs) {
    String objection = GraceClock.objectionToGrace(graceMs);
    if (!objection.isEmpty()) {
      return objection;
    }
    timekeeper.inTurn(() -> new LedgerRecord.SetGrace(graceMs));
    return DONE;
  }

  private static String done(Sequencer.Appended record) {
    record.await();
    return DONE;
  }
}
