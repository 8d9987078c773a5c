package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import java.util.List;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Subtree;

/** Judges one preview. It is made when the preview is asked for. */
public final class Previewed {
  private final Oracle oracle;
  private final long lastCommit;
  private final Oracle.Total reclaimed;

  public Previewed(Oracle oracle) {
    this.oracle = oracle;
    lastCommit = oracle.lastCommit();
    reclaimed = oracle.reclaimed();
  }

  /** A preview takes no snapshot, so it must be exact only if nothing changed meanwhile. */
  public void check(long since, Pending pending) {
    if (since != 0
        || !pending.complete()
        || oracle.lastCommit() != lastCommit
        || !oracle.reclaimed().equals(reclaimed)) {
      return;
    }
    List<Long> orphans = oracle.graph().orphans().stream().map(Life::id).toList();
    if (pending.subtrees().stream().mapToLong(Subtree::objects).sum() != orphans.size()) {
      throw new Violation(
          WRONG_ANSWER, "the orphans are " + orphans + ", and a preview gave " + pending);
    }
  }
}
