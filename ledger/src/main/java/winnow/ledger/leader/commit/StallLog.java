package winnow.ledger.leader.commit;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Tells what commits wait for when they stand still, and for how long they did. */
final class StallLog {
  private static final long PATIENCE_MS = 1_000;
  private static final long REPEAT_MS = 10_000;

  private final Consumer<String> lines;
  private OptionalLong lookedMs = OptionalLong.empty();
  private long flowedMs;
  private long nextLineMs;
  private boolean told;

  StallLog(Consumer<String> lines) {
    this.lines = lines;
  }

  /** Call it several times a second, with what holds up commits at that moment. */
  void look(long nowMs, Optional<String> obstacle) {
    long gapMs = nowMs - lookedMs.orElse(nowMs);
    if (gapMs > 2 * PATIENCE_MS) {
      lines.accept("The leader decided nothing for " + gapMs + " ms: it was busy, or not running");
    }
    if (obstacle.isEmpty() || lookedMs.isEmpty()) {
      if (told) {
        lines.accept("Commits go on after " + (nowMs - flowedMs) + " ms");
      }
      told = false;
      flowedMs = nowMs;
      nextLineMs = nowMs + PATIENCE_MS;
    } else if (nowMs >= nextLineMs) {
      lines.accept("Commits have waited " + (nowMs - flowedMs) + " ms for " + obstacle.get());
      told = true;
      nextLineMs = nowMs + REPEAT_MS;
    }
    lookedMs = OptionalLong.of(nowMs);
  }
}
