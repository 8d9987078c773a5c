package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import winnow.model.log.Notice.Tick;

/**
 * Remembers when holds stopped all reclaiming, so that a wait can leave that time out. Times are
 * readings of {@link Tick#elapsedMs}. A wait that has outlasted very many holds counts the oldest.
 */
final class HeldTime {
  private static final int MOST_SPANS = 256;

  record Span(long fromMs, long untilMs) {}

  /** Oldest first. */
  private final List<Span> spans;

  HeldTime(List<Span> saved) {
    spans = new ArrayList<>(saved);
  }

  void add(long fromMs, long untilMs) {
    boolean goesOn = !spans.isEmpty() && spans.getLast().untilMs() == fromMs;
    spans.add(new Span(goesOn ? spans.removeLast().fromMs() : fromMs, untilMs));
    if (spans.size() > MOST_SPANS) {
      spans.removeFirst();
    }
  }

  long afterMs(long elapsedMs) {
    return spans.stream()
        .mapToLong(span -> Math.max(0, span.untilMs() - Math.max(span.fromMs(), elapsedMs)))
        .sum();
  }

  List<Span> save() {
    return List.copyOf(spans);
  }
}
