package winnow.collector.reading;

import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;

/** A partition's part in each {@link TrashWalk}. It changes nothing. */
public final class TrashWalkService {
  /** So a chain does not cost a round trip for each link. */
  private static final int MOST_CHAIN_ROWS = 256;

  /** A walk that somebody waits for does not go above an object with more referrers. */
  private static final int MOST_QUICK_LINKS = 65_536;

  /**
   * Reads these rows, and follows a chain for as long as it stays in the partition.
   *
   * @param endsAtWaiting whether it goes no further from an orphan that awaits approval
   */
  @RequestId(value = 0x9cce503ed03662a1L, cost = Cost.PACED)
  record Visit(
      int partition, Viewpoint view, boolean upward, IdSet ids, @Since(6) boolean endsAtWaiting)
      implements Request<Visited> {}

  /**
   * What the rows showed.
   *
   * @param left those that it did not get to, because others had too many references
   * @param allMarked whether each of {@code read} is marked and not reclaimed. Only those count
   * @param due their latest due TID, or 0
   * @param newest the object that has it
   * @param trashUsedBy no later commit has used a marked object of the partition
   * @param others those of {@code read} that are not marked
   * @param waiting those that await approval, by the view's allowance
   * @param questions their commits
   */
  record Visited(
      IdSet read,
      IdSet next,
      IdSet left,
      boolean allMarked,
      long due,
      long newest,
      long trashUsedBy,
      @Since(6) IdSet others,
      @Since(6) IdSet waiting,
      @Since(6) IdSet questions) {}

  private final Replica replica;
  private final Index index;
  private long trashUsedBy;

  public TrashWalkService(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
    trashUsedBy = replica.position();
    replica.network().serve(Visit.class, replica.partition(), this::visit);
  }

  /** Is shown the old row of each object that a commit uses. */
  public void beforeUse(Row old) {
    if (!index.marks().of(old).isNone()) {
      trashUsedBy = replica.position() + 1;
    }
  }

  private Visited visit(Visit request) {
    Reading reading =
        new Reading(replica, index, request.view(), "due_rows_read").expecting(request.ids());
    IdSet read = new IdSet();
    IdSet next = new IdSet();
    IdSet left = request.ids().copy();
    IdSet others = new IdSet();
    IdSet waiting = new IdSet();
    IdSet questions = new IdSet();
    long due = 0;
    long newest = 0;
    while (!left.isEmpty() && !reading.hasReadManyLinks()) {
      long id = left.next(0);
      left.remove(id);
      read.add(id);
      Row row = reading.findIfAnalysed(id);
      if (row == null || row.mark().isNone()) {
        others.add(id);
      } else {
        newest = row.due() > due ? id : newest;
        due = Math.max(due, row.due());
        boolean waits = request.view().allowance().waits(row.mark().size());
        if (waits) {
          waiting.add(id);
          questions.add(row.mark().commit());
        }
        if (!waits || !request.endsAtWaiting()) {
          follow(row, request, reading, next);
        }
      }
      if (left.isEmpty()) {
        next.removeAll(read);
        left = read.size() < MOST_CHAIN_ROWS ? localLinks(next) : left;
      }
    }
    boolean allMarked = others.isEmpty();

    return new Visited(
        read, next, left, allMarked, due, newest, trashUsedBy, others, waiting, questions);
  }

  /** A walk that ends at waiting orphans must find all of them, so it skips no hub. */
  private static void follow(Row row, Visit request, Reading reading, IdSet next) {
    if (!request.upward()) {
      reading.referents(row, next::add);
    } else if (request.view().background()
        || request.endsAtWaiting()
        || row.referrers().count() <= MOST_QUICK_LINKS) {
      reading.referrers(row, next::add);
    }
  }

  /** A chain goes on in one direction or, if it is linked both ways, in two. */
  private IdSet localLinks(IdSet next) {
    return next.size() > 2
        ? new IdSet()
        : next.byPartition(replica.partitions()).getOrDefault(replica.partition(), new IdSet());
  }
}
