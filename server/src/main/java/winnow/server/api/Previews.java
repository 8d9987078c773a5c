package winnow.server.api;

import java.util.List;
import winnow.gateway.Database;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.v1.PreviewReply;

/** What waits to be reclaimed, as the API gives it. */
final class Previews {
  private Previews() {}

  /** In a fiber. */
  static PreviewReply preview(Database database, long since, int candidates) {
    ExplainCalls.Pending pending = database.preview(since, candidates);
    List<Subtree> all = pending.subtrees();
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
}
