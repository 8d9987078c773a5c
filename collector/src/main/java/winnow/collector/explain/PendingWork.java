package winnow.collector.explain;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.DeadRows;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.message.ExplainCalls.CountedSet;
import winnow.replica.Replica;

/**
 * Where a preview starts, in one partition. Every orphan can be reached from a queued candidate or
 * from an unreleased reference, so it gives both, or says that it has left some out. In a fiber.
 */
final class PendingWork {
  private static final int ROWS_A_TURN = 512;

  private final Replica replica;
  private final Index index;

  PendingWork(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
  }

  Questions.Candidates queued(Questions.Queued question) {
    replica.awaitPosition(question.need());
    int enough = question.limit() + 1;
    IdSet ids = index.queue().waitingAfter(question.since(), enough);
    boolean all = ids.size() < enough;
    long due = 0;
    for (CandidateQueue.Due list : index.queue().dueAfter(question.since(), enough)) {
      due += list.ids().size();
      if (list.queuedAt() > question.since()) {
        ids.addAll(list.ids());
      }
    }
    List<IdSet> inSets = new ArrayList<>();
    for (CountedSet set : question.sets()) {
      // A large detach is examined however many candidates come before it.
      IdSet ofItsCommit = new IdSet();
      index.queue().dueFor(IdSet.of(set.horizon())).values().forEach(ofItsCommit::addAll);
      IdSet members = membersAmong(set, ofItsCommit).take(enough);
      ids.addAll(members);
      inSets.add(membersAmong(set, ids));
    }
    return new Questions.Candidates(ids, all && due < enough, inSets);
  }

  Questions.Referents unreleased(Questions.Unreleased question) {
    replica.awaitPosition(question.need());
    IdSet dead = deadWithRows(question.since(), question.limit());
    IdSet referents = new IdSet();
    int allowance = question.limit();
    while (!dead.isEmpty()) {
      for (long id : dead.take(ROWS_A_TURN).toArray()) {
        Row row = index.row(id);
        long[] page =
            row == null ? new long[0] : index.referents().list(id, row.referents(), 0, allowance);
        referents.addAll(IdSet.of(page));
        allowance -= Math.max(1, page.length);
        if (allowance <= 0) {
          return answer(referents, false);
        }
      }
      replica.loop().giveWay();
    }
    return answer(referents, true);
  }

  /** Objects reclaimed after a TID whose references are not released, until there are enough. */
  private IdSet deadWithRows(long since, int enough) {
    IdSet dead = new IdSet();
    for (OpenSet set : replica.reclaimed().unfolded()) {
      if (set.executedAt() > since) {
        dead.addAll(set.condemned().slice(0, enough, Integer.MAX_VALUE));
      }
    }
    for (DeadRows.Batch batch : index.dead().batches()) {
      if (batch.executedAt() > since && dead.size() < enough) {
        dead.addAll(index.dead().ids(batch.name()));
      }
    }
    return dead;
  }

  private Questions.Referents answer(IdSet referents, boolean all) {
    return new Questions.Referents(referents, all, replica.position());
  }

  private IdSet membersAmong(CountedSet set, IdSet ids) {
    return replica
        .reclaimed()
        .openSet(set.sweep())
        .map(open -> open.membersAmong(ids))
        .orElseGet(IdSet::new);
  }
}
