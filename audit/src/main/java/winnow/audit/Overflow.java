package winnow.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.JudgeRecord.OfBuild;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.MarkCalls;
import winnow.model.message.MarkCalls.Part;
import winnow.model.message.MarkCalls.Place;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * The former detaches for which a build's last verdict has no room. It holds only sets of ids. To
 * mark them it reads the ledger's history again, and logs one batch at a time, in a chain of
 * verdicts that judge no commit.
 *
 * <p>Only one owner's chain counts. If that owner does not finish it, the build begins again.
 */
final class Overflow {
  private final Cluster cluster;
  private final AuditTuning tuning;
  private final long marker;
  private final IdSet commits = new IdSet();
  private final IdSet tops = new IdSet();

  /** The objects that are in no batch yet. */
  private final IdSet left = new IdSet();

  private final ArrayDeque<Part> unread = new ArrayDeque<>();

  private long newest;
  private Place next = Place.END;
  private DetachBatch batch;

  /** The name of the last verdict that is in the log. */
  private long after;

  /** That of the batch's verdict once the batch is closed, or else 0. A repeat keeps it. */
  private long name;

  Overflow(Cluster cluster, AuditTuning tuning, long marker) {
    this.cluster = cluster;
    this.tuning = tuning;
    this.marker = marker;
    batch = new DetachBatch(tuning, cluster.topology().partitions());
    after = marker;
  }

  /** The newest commit comes first, and no newer one may list these objects. */
  void add(long commit, long top, IdSet ids) {
    if (newest == 0) {
      newest = commit;
      next = new Place(commit, 0);
    }
    commits.add(commit);
    left.addAll(ids);
    if (ids.contains(top)) {
      tops.add(top);
    }
  }

  boolean has(long commit) {
    return commits.contains(commit);
  }

  /** Its newest commit, or 0. */
  long newest() {
    return newest;
  }

  IdSet tops() {
    return tops;
  }

  /**
   * In a fiber: marks them, and returns the name that the next verdict must follow. After a failure
   * it goes on where it was.
   */
  long log(Loop loop) {
    while (!left.isEmpty() || !batch.detaches().isEmpty()) {
      if (name == 0) {
        fill();
        name = loop.random().nextLong(1, Long.MAX_VALUE);
      }
      logBatch(loop);
      after = name;
      name = 0;
      batch = new DetachBatch(tuning, cluster.topology().partitions());
    }
    return after;
  }

  private void fill() {
    while (!left.isEmpty()) {
      if (unread.isEmpty()) {
        readPage();
      } else if (batch.hasRoomFor(unread.getFirst().size())) {
        take(unread.remove());
      } else {
        return;
      }
    }
  }

  private void readPage() {
    if (next.equals(Place.END)) {
      throw new Unavailable("the history of marks has changed during the build");
    }
    MarkCalls.Page page = cluster.askLedger(new MarkCalls.GetMarks(marker, next, 1));
    page.parts().stream().filter(part -> has(part.size().commit())).forEach(unread::add);
    next = page.next();
  }

  private void take(Part part) {
    for (Orphans group : part.groups()) {
      IdSet ids = group.ids().and(left);
      if (!ids.isEmpty()) {
        left.removeAll(ids);
        batch.add(part, group.top(), ids);
      }
    }
  }

  /** The verdict itself lists the small detaches, which saves a record for each. */
  private void logBatch(Loop loop) {
    List<Size> sizes = new ArrayList<>();
    List<List<Orphans>> large = new ArrayList<>();
    List<Orphans> small = new ArrayList<>();
    for (DetachBatch.Detach detach : batch.detaches()) {
      sizes.add(OldGarbage.covering(detach.size(), detach.groups()));
      if (detach.isLarge()) {
        large.add(detach.groups());
      } else {
        small.addAll(detach.groups());
      }
    }
    new Pieces(cluster, loop, name).log(large);
    cluster.submit(
        new JudgeRecord.Verdict(
            after,
            new Judged(name, 0, 0, List.of()),
            name,
            sizes,
            small,
            new IdSet(),
            List.of(),
            new OfBuild(new IdSet(), batch.formerParents(), 0, new IdSet())));
  }
}
