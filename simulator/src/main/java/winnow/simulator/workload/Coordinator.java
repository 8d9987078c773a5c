package winnow.simulator.workload;

import winnow.model.message.Api;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Client;

/**
 * An application that commits in two steps. It dawdles, repeats itself, changes its mind and dies.
 */
record Coordinator(Client client, Dice dice, Edits edits, Habits habits, Scheduler later) {
  private static final int RESOLUTIONS = 2;

  /** Runs an action in a fiber of its own after a pause, and ignores its failure. */
  interface Scheduler {
    void after(long millis, Runnable action);
  }

  /** In a fiber. What follows the vote runs later, so that others can meet the locks. */
  void submit(Api.Transaction first) {
    var lease = new Api.Lease(dice.oneOf(150L, 1_000L, 1_000L, 3_000L, 7_000L), dice.chance(0.5));
    String id = first.requestId();
    if (dice.chance(0.08)) {
      later.after(
          dice.spread(50), dice.chance(0.7) ? () -> client.abort(id) : () -> client.finish(id));
    }
    Submission transaction = inSomeForm(first, lease);
    for (int round = 0; prepare(transaction, lease) instanceof Api.Conflicts; round++) {
      if (round == RESOLUTIONS || dice.chance(0.2)) {
        later.after(dice.spread(2 * lease.ms()), () -> client.abort(id));
        return;
      }
      transaction = inSomeForm(edits.resolved(transaction.whole()), lease);
    }
    conclude(transaction, lease);
  }

  private Submission inSomeForm(Api.Transaction transaction, Api.Lease lease) {
    return dice.chance(0.35)
        ? Submission.staged(transaction, lease.ms(), client, dice, later)
        : Submission.of(transaction);
  }

  private Api.Vote prepare(Submission transaction, Api.Lease lease) {
    if (dice.chance(habits.retries())) {
      later.after(dice.spread(3_000), () -> transaction.prepare(client, lease));
    }
    return client.insist(() -> transaction.prepare(client, lease));
  }

  private void conclude(Submission transaction, Api.Lease lease) {
    String id = transaction.whole().requestId();
    long pauseMs = dice.chance(0.5) ? dice.spread(50) : dice.below((int) lease.ms() * 5 / 4);
    if (dice.chance(0.2)) {
      later.after(
          pauseMs / 2,
          () -> transaction.prepare(client, new Api.Lease(lease.ms() / dice.oneOf(1, 10), false)));
    }
    if (dice.chance(habits.retries() / 2)) {
      later.after(pauseMs / 2, () -> client.commit(edits.impostor(id)));
    }
    if (dice.chance(0.75)) {
      later.after(
          pauseMs,
          dice.chance(0.9) || !transaction.isWhole()
              ? () -> client.insist(() -> client.finish(id))
              : () -> client.commit(transaction.whole()));
    }
    if (dice.chance(0.25)) {
      later.after(pauseMs + dice.spread(20), () -> client.insist(() -> client.abort(id)));
    }
    if (dice.chance(habits.retries())) {
      later.after(pauseMs + dice.spread(3_000), () -> client.finish(id));
    }
  }
}
