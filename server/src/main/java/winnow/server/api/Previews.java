package winnow.server.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import winnow.database.gateway.Database;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Status;
import winnow.v1.PreviewReply;

/**
 * What waits to be reclaimed: the large sets that sweeps have counted, and what the index finds.
 */
final class Previews {
  private Previews() {}

  /** In a fiber. */
  static PreviewReply preview(Database database, long since, int candidates) {
    ExplainCalls.Pending pending = database.preview(since, candidates);
    List<Subtree> all = new ArrayList<>(pending.subtrees());
    for (Status.Sweep sweep : database.status().sweeps()) {
      if (sweep.horizon() > since && sweep.tops() == 1 && sweep.dueInMs() > 0) {
        describe(database, sweep)
            .ifPresent(
                exact -> {
                  all.removeIf(subtree -> subtree.top() == exact.top());
                  all.add(exact);
                });
      }
    }
    all.sort(Comparator.comparingLong(Subtree::objects).reversed());
    PreviewReply.Builder reply =
        PreviewReply.newBuilder()
            .setComplete(pending.complete())
            .setTotalSubtrees(all.size())
            .setTotalObjects(all.stream().mapToLong(Subtree::objects).sum())
            .setTotalBytes(all.stream().mapToLong(Subtree::bytes).sum());
    List<Subtree> listed = all.stream().limit(ExplainCalls.MOST_SUBTREES).toList();
    long[] windowsMs =
        database.windowsLeftMs(listed.stream().mapToLong(Subtree::lastUse).toArray());
    Explanations explanations = new Explanations(database);
    for (int i = 0; i < listed.size(); i++) {
      Subtree subtree = listed.get(i);
      PreviewReply.Subtree.Builder row =
          reply
              .addSubtreesBuilder()
              .setTop(subtree.top())
              .setObjects(subtree.objects())
              .setBytes(subtree.bytes())
              .setDetachedBy(subtree.detachedBy())
              .setDueInMs(explanations.dueInMs(subtree.lastUse(), windowsMs[i]))
              .setCounted(subtree.counted());
      if (subtree.detachment().cause() == Cause.CUT_OFF) {
        row.setFormerParent(subtree.detachment().parent());
      }
    }
    return reply.build();
  }

  /**
   * Nothing, unless the set still hangs from the one object that a commit dropped: one that was
   * found from a use lies above its candidate too. A former parent is named only if linking the top
   * there would undo the whole detach.
   */
  private static Optional<Subtree> describe(Database database, Status.Sweep sweep) {
    var explanation = database.explain(sweep.top());
    Detachment how = explanation.detachment();
    boolean dropped = how.cause() == Cause.DROPPED || how.cause() == Cause.CUT_OFF;
    boolean relinked = explanation.fate() == ExplainCalls.Fate.REACHABLE;
    if (relinked || !dropped || how.top() != sweep.top() || how.commit() != sweep.horizon()) {
      return Optional.empty();
    }
    how = how.judgingParent(parent -> database.explain(parent).fate());
    return Optional.of(new Subtree(how, sweep.objects(), sweep.bytes(), sweep.horizon(), true));
  }
}
