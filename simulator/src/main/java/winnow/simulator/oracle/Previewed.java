package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import java.util.List;
import java.util.Set;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Subtree;

/** Judges one preview. It is made when the preview is asked for. */
public final class Previewed {
  private final Oracle oracle;
  private final long lastCommit;
  private final Set<Life> orphansBefore;

  public Previewed(Oracle oracle) {
    this.oracle = oracle;
    lastCommit = oracle.lastCommit();
    orphansBefore = Set.copyOf(oracle.graph().orphans());
  }

  /** A preview takes no snapshot, so it may or may not count what was an orphan only for a time. */
  public void check(long since, Pending pending) {
    if (since != 0 || !pending.complete()) {
      return;
    }
    List<Long> throughout =
        oracle.graph().orphans().stream()
            .filter(life -> life.orphanedAt <= lastCommit)
            .map(Life::id)
            .toList();
    List<Long> atSomeTime =
        oracle.graph().all().stream()
            .filter(life -> life.orphanedAt > lastCommit || orphansBefore.contains(life))
            .map(Life::id)
            .toList();
    long counted = pending.subtrees().stream().mapToLong(Subtree::objects).sum();
    if (counted < throughout.size() || counted > atSomeTime.size()) {
      throw new Violation(
          WRONG_ANSWER,
          "%s were orphans throughout and %s at some time, and a preview gave %s"
              .formatted(throughout, atSomeTime, pending));
    }
  }
}
