package winnow.backup.continuous;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.transfer.TransferFailure;
import winnow.v1.AddHoldRequest;

/**
 * Lets one {@link SubtreeRestore} at a time look for other copies and link its own. A run adds a
 * hold with a known prefix, and has the turn if it then sees no other such hold.
 */
final class LinkingTurn {
  /** It outlasts a relink's ticket, so a run that dies cannot link in another's turn. */
  static final Duration LIFETIME = Duration.ofMinutes(10);

  private static final String PREFIX = "restore-linking-";
  private static final int TRIES = 60;

  private final WinnowClient client;
  private final AddHoldRequest hold;

  /** The turn keeps the same objects as the run's own hold. */
  LinkingTurn(WinnowClient client, AddHoldRequest ofTheRun, long newTop) {
    this.client = client;
    hold = ofTheRun.toBuilder().setName(PREFIX + newTop).setLifetimeMs(LIFETIME.toMillis()).build();
  }

  String holdName() {
    return hold.getName();
  }

  /** Returns with the turn, which it has had since before the check began. */
  void takeAndCheck(Runnable check) {
    take();
    try {
      check.run();
      if (!takers().contains(holdName())) {
        throw new TransferFailure(
            "the hold " + holdName() + " has ended, so nothing was linked. Run this command again");
      }
      client.operator().addHold(hold);
    } catch (RuntimeException e) {
      end();
      throw e;
    }
  }

  void end() {
    release(client, holdName());
  }

  static void release(WinnowClient client, String hold) {
    try {
      client.operator().releaseHold(hold);
    } catch (WinnowException e) {
      // It lapses by itself.
    }
  }

  private void take() {
    for (int tried = 1; ; tried++) {
      client.operator().addHold(hold);
      List<String> others = takers().stream().filter(name -> !name.equals(holdName())).toList();
      if (others.isEmpty()) {
        return;
      }
      end();
      if (tried == TRIES) {
        throw new TransferFailure(
            "nothing was linked, because another run may still link its copy. Run this command again once the hold %s has ended, which takes at most %d minutes if that run has died"
                .formatted(others.getFirst(), LIFETIME.toMinutes()));
      }
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(ThreadLocalRandom.current().nextInt(100, 1_000)));
    }
  }

  private List<String> takers() {
    return client.operator().listHolds().getHoldsList().stream()
        .map(it -> it.getName())
        .filter(name -> name.startsWith(PREFIX))
        .toList();
  }
}
