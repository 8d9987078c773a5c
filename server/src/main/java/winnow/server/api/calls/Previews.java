package winnow.server.api.calls;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.gateway.Database;
import winnow.model.IdSet;
import winnow.model.message.ActivityCalls.Noted;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.server.api.Rejection;
import winnow.v1.ApprovalPlan;
import winnow.v1.PreviewReply;

/** What waits to be reclaimed, as the API gives it. */
final class Previews {
  private static final Pattern PAGE = Pattern.compile("([1-9][0-9]{0,17})-([1-9][0-9]{0,17})");

  private Previews() {}

  /** Reads a reply's {@code nextPage}. */
  static Cursor cursorOf(String page) {
    if (page.isEmpty()) {
      return Cursor.START;
    }
    Matcher parts = PAGE.matcher(page);
    if (!parts.matches()) {
      throw Rejection.invalid("page must be the nextPage of a preview");
    }
    return new Cursor(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
  }

  static ExplainCalls.Sort sortOf(String word) {
    return switch (word) {
      case "", "objects" -> ExplainCalls.Sort.OBJECTS;
      case "bytes" -> ExplainCalls.Sort.BYTES;
      case "time" -> ExplainCalls.Sort.TIME;
      default -> throw Rejection.invalid("the trash is sorted by objects, bytes or time");
    };
  }

  /** In a fiber. */
  static ApprovalPlan planApproval(Database database, long sweep) {
    if (!database.status().awaitsApproval(sweep)) {
      throw Rejection.invalid("no sweep " + sweep + " awaits approval");
    }
    ExplainCalls.ApprovalEffect effect = database.planApproval(sweep);
    return ApprovalPlan.newBuilder()
        .setLeastObjects(effect.leastObjects())
        .setMostObjects(effect.mostObjects())
        .addAllKeptBy(Longs.asList(effect.keptBy().toArray()))
        .addAllStranded(Longs.asList(effect.stranded().toArray()))
        .build();
  }

  /** In a fiber. */
  static PreviewReply reply(Database database, ExplainCalls.Pending pending) {
    Cursor next = pending.next();
    PreviewReply.Builder reply =
        PreviewReply.newBuilder()
            .setComplete(pending.complete())
            .setJudgedTid(pending.judged())
            .setNextPage(next.equals(Cursor.END) ? "" : next.objects() + "-" + next.commit())
            .setTotalSubtrees(pending.totals().subtrees())
            .setTotalObjects(pending.totals().objects())
            .setTotalBytes(pending.totals().bytes());
    List<Subtree> listed = pending.subtrees();
    long[] windowsMs =
        database.windowsLeftMs(listed.stream().mapToLong(Subtree::lastUse).toArray());
    Map<Long, Noted> commits =
        Maps.uniqueIndex(
            database.activity(IdSet.of(listed.stream().mapToLong(Subtree::detachedBy).toArray())),
            commit -> commit.activity().tid());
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
              .setCounted(subtree.counted())
              .setBytesCounted(subtree.weighed())
              .setTops(subtree.tops())
              .setMark(subtree.mark())
              .setKeptBySweep(explanations.ifAwaited(subtree.keptBy()))
              .setAwaitsApproval(explanations.awaitsApproval(subtree.mark()));
      Noted commit = commits.get(subtree.detachedBy());
      if (commit != null) {
        row.setAuthor(commit.activity().author()).setNote(Notes.of(commit.metadata()));
      }
      Cause cause = subtree.detachment().cause();
      if (cause == Cause.CUT_OFF || cause == Cause.DROPPED) {
        row.setDroppedBy(subtree.detachment().parent());
      }
      if (cause == Cause.CUT_OFF) {
        row.setFormerParent(subtree.detachment().parent());
      }
    }
    return reply.build();
  }
}
