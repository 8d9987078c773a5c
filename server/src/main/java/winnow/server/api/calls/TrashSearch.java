package winnow.server.api.calls;

import static winnow.gateway.RequestChecks.inRange;

import java.util.OptionalLong;
import winnow.gateway.Database;
import winnow.model.IdSet;
import winnow.model.message.ActivityCalls;
import winnow.model.message.ActivityCalls.Kind;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;

/**
 * Narrows a preview to the commits of one token, one former parent or one orphan. The ledger knows
 * the first two and the index the third, so the collectors are only given a list of commits.
 */
record TrashSearch(ActivityCalls.Filter filter, OptionalLong orphan) {
  private static final int MOST_COMMITS = 10_000;

  /** Each answer of the ledger looks through about 250,000 commits. */
  private static final int MOST_ANSWERS = 200;

  static TrashSearch of(PreviewRequest request) {
    return new TrashSearch(
        AuthorCalls.filterOf(
            request.getAuthor(), Kind.ANY, request.hasParent(), request.getParent()),
        request.hasId() ? OptionalLong.of(inRange(request.getId(), "id")) : OptionalLong.empty());
  }

  /** In a fiber. */
  PreviewReply preview(Database database, Selection selection) {
    boolean asksLedger = !filter.author().isEmpty() || filter.parents().length > 0;
    if (!asksLedger && orphan.isEmpty()) {
      return Previews.reply(database, database.preview(selection));
    }
    IdSet commits = new IdSet();
    boolean isWhole;
    if (orphan.isPresent()) {
      Explanation found = database.explain(orphan.getAsLong());
      boolean isOrphan = found.fate() == Fate.DETACHED;
      isWhole = isOrphan ? found.mark() != 0 : found.fate() != Fate.UNDECIDED;
      if (isOrphan && isWhole && asksLedger) {
        collect(database, filter, found.mark() - 1, found.mark() + 1, commits);
        isWhole = areLogged(database, IdSet.of(found.detachedBy()));
      } else if (isOrphan && isWhole) {
        commits.add(found.mark());
      }
    } else {
      // Most of a token's commits detach nothing, so those that dropped a reference come first.
      var drops = new ActivityCalls.Filter(filter.author(), Kind.DROP, filter.parents());
      isWhole = collect(database, drops, selection.since(), Long.MAX_VALUE, commits);
      // The others may have created objects without a link, which have no former parent.
      if (isWhole && filter.parents().length == 0) {
        isWhole =
            collect(database, filter, selection.since(), Long.MAX_VALUE, commits)
                || takeFromTheTrash(database, selection, commits);
      }
    }
    // No commit has this TID, and with none at all the whole trash would be listed.
    commits.add(1);
    Pending pending = database.preview(selection.narrowedTo(commits));
    isWhole &= orphan.isPresent() || areLogged(database, pending.oldest());
    return Previews.reply(database, isWhole ? pending : pending.incomplete());
  }

  /** Replaces the commits with those of the trash that match, if one page has all of that. */
  private boolean takeFromTheTrash(Database database, Selection selection, IdSet commits) {
    Pending all = database.preview(Selection.firstPage(selection.since(), selection.candidates()));
    if (!all.complete() || !all.next().equals(Cursor.END)) {
      return false;
    }
    commits.removeAll(commits.copy());
    database.activity(IdSet.of(all.subtrees().stream().mapToLong(Subtree::mark).toArray())).stream()
        .map(ActivityCalls.Noted::activity)
        .filter(filter::matches)
        .forEach(it -> commits.add(it.tid()));
    return true;
  }

  /** The log lacks what came before the upgrade was finalized, a standby's promotion or a build. */
  private static boolean areLogged(Database database, IdSet commits) {
    return database.activity(commits).size() == commits.size();
  }

  /** Adds the newest commits between two TIDs. Returns whether those were all. */
  private static boolean collect(
      Database database, ActivityCalls.Filter filter, long after, long before, IdSet commits) {
    long next = before;
    for (int i = 0; i < MOST_ANSWERS && next != 0 && commits.size() < MOST_COMMITS; i++) {
      int limit = (int) (MOST_COMMITS - commits.size());
      ActivityCalls.Found found =
          database.activity(new ActivityCalls.Search(after, next, filter, limit, false));
      found.entries().forEach(entry -> commits.add(entry.activity().tid()));
      next = found.next();
    }
    return next == 0;
  }
}
