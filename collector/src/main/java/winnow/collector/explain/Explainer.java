package winnow.collector.explain;

import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.replica.Replica;

/** Finds out why one object is kept, or when and why it went. */
final class Explainer {
  /** Leaves the rest of a second for the last round trip and the reply. */
  static final long PATIENCE_MS = 700;

  private Explainer() {}

  static Explanation explain(
      Replica replica,
      CollectorTuning.Paging paging,
      ReclaimHistory history,
      ExplainCalls.Explain question) {
    long id = question.id();
    replica.awaitPosition(question.need());
    long deadlineMs = replica.loop().millis() + PATIENCE_MS;
    while (true) {
      long position = replica.position();
      ExplainReader reader = new ExplainReader(replica, paging, position, deadlineMs);
      PathToRoot ascent = PathToRoot.from(id, reader, new IdSet(), new IdSet());
      if (replica.reclaimed().contains(id)) {
        long at = history.reclaimedAt(id);
        return new Explanation(
            Fate.RECLAIMED,
            new long[0],
            new Detachment(Cause.UNKNOWN, id, 0, detachedBy(reader, id)),
            0,
            at);
      }
      if (ascent.fate() == Fate.REACHABLE) {
        return new Explanation(Fate.REACHABLE, ascent.path(), ascent.detachment(), 0, 0);
      }
      if (ascent.fate() == Fate.DETACHED && ascent.objects() == 0) {
        return Explanation.absent(id);
      }
      // Rows are read at different moments, so a move during the walk can hide a path.
      boolean steady = ascent.lastUse() <= position;
      if (steady || reader.isOutOfTime()) {
        Fate fate = steady ? ascent.fate() : Fate.UNDECIDED;
        Detachment detachment = ascent.detachment();
        if (fate == Fate.DETACHED) {
          detachment =
              detachment.judgingParent(
                  parent -> PathToRoot.from(parent, reader, new IdSet(), ascent.found()).fate());
        }
        return new Explanation(fate, ascent.path(), detachment, ascent.lastUse(), 0);
      }
      replica.awaitPosition(ascent.lastUse());
    }
  }

  /** The newest loss on the way up through reclaimed referrers; 0 if part of that is forgotten. */
  private static long detachedBy(ExplainReader reader, long id) {
    long newest = 0;
    IdSet seen = IdSet.of(id);
    for (IdSet level = IdSet.of(id); !level.isEmpty(); ) {
      if (reader.isOutOfTime()) {
        return 0;
      }
      IdSet forgotten = level.copy();
      IdSet above = new IdSet();
      for (Questions.Link link : reader.recall(level)) {
        forgotten.remove(link.id());
        newest = Math.max(newest, link.lost());
        if (link.parent() >= 0 && seen.add(link.parent())) {
          above.add(link.parent());
        }
      }
      if (!forgotten.isEmpty()) {
        return 0;
      }
      level = above;
    }
    return newest;
  }
}
