package winnow.collector.limit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import winnow.collector.index.Marks;
import winnow.collector.index.trash.Detach;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.LedgerRecord.CopiedMarks;
import winnow.model.message.MarkCalls;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;

/**
 * Once cluster version 5 is reached, gives the ledger the marks of the commits before that. It
 * takes one partition after another, in short pages.
 */
final class OlderMarks {
  private static final long EVERY_MS = 1_000;
  private static final int DETACHES_A_PAGE = 256;
  private static final int GROUPS_A_PAGE = 4_096;

  /** The commit to go on with, the top of its group, and the id to go on from. */
  record Place(long commit, long top, long id) {
    static final Place START = new Place(1, -1, 0);
  }

  @Since(5)
  @RequestId(0x3b87d15e0ac2f649L)
  record Read(int partition, long position, Place from, long through) implements Request<Page> {}

  /** Only the end has no groups. */
  record Page(List<CopiedMarks.Group> groups, Place next) {}

  private final Replica replica;
  private final Marks marks;
  private final IndexClient copies;
  private final int pageIds;
  private int partition;
  private Place next = Place.START;
  private boolean isDone;

  OlderMarks(Replica replica, Marks marks, IndexClient copies, int pageIds) {
    this.replica = replica;
    this.marks = marks;
    this.copies = copies;
    this.pageIds = pageIds;
    replica.network().serve(Read.class, replica.partition(), this::read);
  }

  void start() {
    replica.loop().repeat(EVERY_MS, this::run);
  }

  private void run() {
    if (isDone || !replica.leads() || replica.cluster().topology().clusterVersion() < 5) {
      return;
    }
    long through = replica.cluster().askLedger(new MarkCalls.GetGap()).through();
    if (through != 0 && marks.judged().through() >= through) {
      copy(through);
    }
    isDone = through == 0;
  }

  private void copy(long through) {
    while (partition < replica.partitions()) {
      var read = new Read(partition, replica.position(), next, through);
      Page page = copies.ask(read, new Viewpoint(0, 0, false, 0)).await();
      if (page.groups().isEmpty()) {
        partition++;
        next = Place.START;
      } else {
        replica.cluster().submit(new CopiedMarks(marks.builtAt(), page.groups()));
        next = page.next();
      }
    }
    replica.cluster().submit(new CopiedMarks(marks.builtAt(), List.of()));
  }

  private Page read(Read request) {
    replica.awaitPosition(request.position());
    marks.requireBuiltBy(request.position());
    Place from = request.from();
    List<CopiedMarks.Group> groups = new ArrayList<>();
    Place end = from;
    long ids = 0;
    for (Detach detach : marks.trash().after(from.commit() - 1, DETACHES_A_PAGE)) {
      long commit = detach.commit();
      Place first = commit == from.commit() ? from : Place.START;
      for (Detach.Group group :
          detach.groups().stream().sorted(Comparator.comparingLong(Detach.Group::top)).toList()) {
        if (commit > request.through() || ids >= pageIds || groups.size() == GROUPS_A_PAGE) {
          return new Page(groups, end);
        }
        long top = group.top();
        IdSet some =
            top < first.top()
                ? new IdSet()
                : group.ids().slice(top == first.top() ? first.id() : 0, pageIds, pageIds);
        if (!some.isEmpty()) {
          boolean isMadeUp = marks.knownCommit(commit) == 0;
          groups.add(
              new CopiedMarks.Group(detach.size(), isMadeUp, new Orphans(commit, top, some)));
          ids += some.size();
          end = new Place(commit, top, some.last() + 1);
        }
      }
    }
    return new Page(groups, end);
  }
}
