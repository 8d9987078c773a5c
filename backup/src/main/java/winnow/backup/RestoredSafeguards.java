package winnow.backup;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.SweepLimit;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Safeguards;
import winnow.server.node.Durations;
import winnow.transfer.TransferFailure;

/** Gives a restored database the window and the sweep limit of the one that it came from. */
public final class RestoredSafeguards {
  private RestoredSafeguards() {}

  /**
   * To be called while the import is open, so that a run which is interrupted does it again. It
   * keeps the longer window, and a limit that the new cluster was given. Returns what to tell the
   * operator.
   */
  public static List<String> apply(DirectClient cluster, Optional<Safeguards> stored) {
    if (stored.isEmpty()) {
      return List.of(
          "First set the old database's grace window, sweep limit and holds again: they did not come with its objects.");
    }
    Safeguards old = stored.get();
    long position = cluster.askLedger(LedgerCalls.GetMoment.NOW).position();
    Safeguards own = cluster.askLedger(new Safeguards.Get());
    List<String> notes = new ArrayList<>();
    Safeguards wanted = own.takingOverFrom(old);
    if (wanted.graceMs() != own.graceMs()) {
      give(cluster, position, new Order.SetGrace(wanted.graceMs()));
    }
    notes.add(
        old.graceMs() >= own.graceMs()
            ? "The grace window is %s, as in the old database.".formatted(window(old))
            : "The grace window stays at %s. The old database's was %s; 'winnow grace' sets that."
                .formatted(window(own), window(old)));
    boolean keepsOwn = !wanted.sweepLimit().equals(old.sweepLimit());
    if (!wanted.sweepLimit().equals(own.sweepLimit())) {
      give(cluster, position, limitOrder(wanted.sweepLimit()));
    }
    notes.add(
        keepsOwn
            ? "The sweep limit stays at %s. The old database's was %s."
                .formatted(own.sweepLimit(), old.sweepLimit())
            : "The sweep limit is %s, as in the old database.".formatted(old.sweepLimit()));
    notes.add("Holds are not restored. Take those that you need before you resume.");
    return notes;
  }

  /** Throws IllegalArgumentException for text that no database gives. */
  static Order limitOrder(String text) {

    return new Order.SetSweepLimit(
        SweepLimit.parse(text).orElseThrow(() -> new IllegalArgumentException(SweepLimit.FORMS)));
  }

  private static String window(Safeguards settings) {
    return Durations.format(Duration.ofMillis(settings.graceMs()));
  }

  /** It is refused if an operator has changed that setting since {@code position}. */
  private static void give(DirectClient cluster, long position, Order order) {
    var ticket = new Order.Ticket(position, new SecureRandom().nextLong());
    switch (cluster.askLedger(new Order.Give(ticket, true, order))) {
      case Order.CarriedOut _ -> {}
      case Order.Refused refused -> throw new TransferFailure(refused.reason());
      case Order.Outdated outdated -> throw new TransferFailure(outdated.reason());
      case Order.Forgotten forgotten -> throw new TransferFailure(forgotten.reason());
    }
  }
}
