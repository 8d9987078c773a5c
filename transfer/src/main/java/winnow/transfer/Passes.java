package winnow.transfer;

import java.util.function.Consumer;
import java.util.function.LongFunction;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Outcome;
import winnow.replica.Checkpoints;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;

/**
 * Reads one snapshot of a database that goes on committing and freeing space.
 *
 * <p>Each {@link Pass} reads what was written during the one before, until one ends inside its own
 * window. The snapshot is the newest of each object that was read, less the ids that are reclaimed
 * at a marker inside that window: none of those was reachable at the last pass's TID.
 *
 * <p>If the window is so short that passes stop getting much nearer to it, the next takes a hold.
 */
public final class Passes {
  private static final long HOLD_MS = 15_000;

  /** A store forgets its checkpoints when it restarts, so the reading may need another marker. */
  private static final int MOST_MARKERS = 3;

  /** Its methods run in a fiber, and read every partition. */
  public interface Reader {
    void objects(Pass pass);

    /** Comes last, unless it fails, and calls {@link #readReclaimed}. */
    void reclaimed(Pass last, long marker);
  }

  private Passes() {}

  /** In a fiber. Returns the last pass, whose TID is the snapshot's. */
  public static Pass run(TransferClient transferClient, Reader reader) {
    Loop loop = transferClient.loop();
    boolean held = false;
    int lostMarkers = 0;
    long lastMs = Long.MAX_VALUE;
    for (Pass pass = Pass.first(transferClient); ; pass = pass.next(transferClient)) {
      long beganMs = loop.millis();
      long marker;
      try (Hold hold = new Hold(transferClient, pass.tid())) {
        if (held) {
          hold.take();
        }
        reader.objects(pass);
        marker = mark(transferClient);
        marker = pass.isExact(transferClient) ? marker : 0;
      }
      requireOneHistory(transferClient, pass);
      if (marker != 0) {
        try (var _ = keep(transferClient, marker)) {
          reader.reclaimed(pass, marker);
        } catch (Unavailable | TransferFailure e) {
          if (++lostMarkers == MOST_MARKERS) {
            throw e;
          }
          continue;
        }
        requireOneHistory(transferClient, pass);
        return pass;
      }
      held |= loop.millis() - beganMs > lastMs / 2;
      lastMs = loop.millis() - beganMs;
    }
  }

  private static void requireOneHistory(TransferClient transferClient, Pass pass) {
    switch (transferClient.verify(pass.seen())) {
      case KEPT -> {}
      case LOST ->
          throw new TransferFailure(
              "the database was recovered to an earlier state during the export; run it again");
      case IMPORTED ->
          throw new TransferFailure("data was imported during the export; run it again");
    }
  }

  /** In a fiber: hands over a partition's reclaimed ids in batches. The receiver may wait. */
  public static void readReclaimed(
      TransferClient transferClient, int partition, long marker, Consumer<IdSet> receiver) {
    inBatches(
        from ->
            transferClient.askAnyCopy(new BulkCalls.GetReclaimed(partition, marker, from)).ids(),
        receiver);
  }

  /** Pages through a source that gives whole blocks from an id on, and none at the end. */
  public static void inBatches(LongFunction<IdSet> source, Consumer<IdSet> receiver) {
    for (IdSet ids = source.apply(0); !ids.isEmpty(); ) {
      long next = Ids.nextBlock(ids.last());
      receiver.accept(ids);
      ids = source.apply(next);
    }
  }

  /** In a fiber: has every store keep a checkpoint, and returns its TID. */
  public static long mark(TransferClient transferClient) {
    Outcome marked = transferClient.askLedger(new LedgerCalls.Submit(new Notice.Marker()));
    if (!(marked instanceof Outcome.Accepted(long tid))) {
      throw new TransferFailure("the ledger refused to mark a snapshot: " + marked);
    }
    return tid;
  }

  /** Keeps the stores' checkpoints at a marker until it is closed, on the courier's loop. */
  public static Checkpoints keep(TransferClient transferClient, long marker) {
    return new Checkpoints(
        transferClient.loop(),
        transferClient.network(),
        transferClient.cluster().topology(),
        marker,
        Role.STORE);
  }

  /** One that is refused or lapses only costs another pass, since each pass is checked. */
  private static final class Hold implements AutoCloseable {
    private final TransferClient transferClient;
    private final long from;
    private final String name;
    private boolean wanted;

    Hold(TransferClient transferClient, long from) {
      this.transferClient = transferClient;
      this.from = from;
      name = "export-" + from;
    }

    void take() {
      wanted = true;
      renew();
    }

    @Override
    public void close() {
      if (wanted) {
        wanted = false;
        give(new Order.ReleaseHold(name));
      }
    }

    private void renew() {
      if (wanted) {
        transferClient.loop().after(HOLD_MS / 5, () -> transferClient.loop().spawn(this::renew));
        give(new Order.Hold(name, HOLD_MS, from, false));
      }
    }

    private void give(Order order) {
      try {
        long position = transferClient.askLedger(LedgerCalls.GetMoment.NOW).position();
        var ticket = new Order.Ticket(position, transferClient.loop().random().nextLong());
        transferClient.askLedger(new Order.Give(ticket, true, order));
      } catch (Unavailable e) {
        // The hold lapses by itself.
      }
    }
  }
}
