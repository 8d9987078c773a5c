package winnow.replica.partition.copying;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.replica.partition.CopyCalls;
import winnow.replica.partition.Lane;
import winnow.replica.partition.generation.AppliedPosition;
import winnow.replica.partition.generation.BackfillingGeneration;
import winnow.replica.partition.generation.Generation;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;

/**
 * One attempt to copy a partition's rows from a peer into a new generation, or to begin a {@link
 * CatchUp}. It runs in a fiber, at the pace that the peer sets.
 */
final class CopyFetch {

  private final Lane<?> lane;
  private final Loop loop;
  private final Disk disk;
  private final int partition;
  private final PeerRows peer;
  private final Predicate<List<Generation>> canDoWithout;

  /** The generation whose rows need not be sent again, while this attempt has it open. */
  private Generation.@Nullable Opened old;

  /** {@code canDoWithout} waits, and says whether these generations may be deleted. */
  CopyFetch(Lane<?> lane, int partition, String peer, Predicate<List<Generation>> canDoWithout) {
    this.canDoWithout = canDoWithout;
    this.lane = lane;
    this.loop = lane.loop();
    this.disk = lane.host().disk();
    this.partition = partition;
    this.peer = new PeerRows(lane, partition, peer);
  }

  /**
   * Returns the new generation, or removes what there is of it and throws.
   *
   * @param behind a sound generation that is only behind the log
   * @param pinLog is told the position from which the copy will need the log
   */
  Generation.Opened run(long placedAt, Optional<Generation> behind, LongConsumer pinLog) {
    try (peer) {
      if (behind.isPresent()) {
        old = loop.offload(behind.get()::openToRun).await().orElse(null);
      }
      CopyCalls.Offer offer = peer.begin();
      AppliedPosition theirs = AppliedPosition.decode(offer.bookmark());
      pinLog.accept(theirs.position());
      AppliedPosition bookmark =
          new AppliedPosition(
              theirs.position(), theirs.time(), theirs.paused(), placedAt, theirs.lineage());
      CatchUp catchUp = old == null ? null : new CatchUp(lane, peer, old);
      if (catchUp == null || !catchUp.isPossible(offer, bookmark)) {
        return fill(offer, bookmark);
      }
      Generation.Opened moved = catchUp.run(bookmark);
      old = null;
      return moved;
    } finally {
      closeOld();
    }
  }

  private void closeOld() {
    if (old != null) {
      loop.awaitOffloaded(old.table()::close);
      old = null;
    }
  }

  private Generation.Opened fill(CopyCalls.Offer offer, AppliedPosition bookmark) {
    Generation folder = loop.offload(() -> Generation.fresh(disk, partition)).await();
    KeyValues table = loop.offload(folder::openTable).await();
    try {
      if (offer.seed().isEmpty()) {
        copyRows(folder, table, RowPage.pastAllKeys());
      } else {
        copyRows(folder, table, Keys.of(Rows.FIRST_KIND));
        List<KeyValues.Change> seed =
            new ArrayList<>(List.of(BackfillingGeneration.mark(bookmark.position())));
        offer.seed().forEach(row -> seed.add(new KeyValues.Change(row.key(), row.value())));
        loop.awaitOffloaded(() -> table.write(seed));
      }
      return loop.offload(() -> folder.finish(table, bookmark)).await();
    } catch (Unavailable | Damaged | UncheckedIOException e) {
      disk.rethrowIfFatal(e);
      loop.awaitOffloaded(() -> folder.abandon(table));
      throw e;
    }
  }

  private void copyRows(Generation folder, KeyValues table, byte[] to) {
    byte[] from = PeerRows.FIRST_KEY;
    do {
      ensureRoom(folder);
      RowPage page = old == null ? peer.read(from, to) : peer.read(from, to, old.table());
      loop.awaitOffloaded(() -> table.write(page.changesExcept(AppliedPosition.key())));
      from = page.next();
    } while (from.length > 0);
  }

  /**
   * If both generations do not fit, the old one goes, unless it may hold the last sound copy of a
   * body.
   */
  private void ensureRoom(Generation folder) {
    if (disk.isFull() && canDoWithout.test(folder.others())) {
      closeOld();
      loop.awaitOffloaded(folder::deleteOthers);
    }
    if (disk.isFull()) {
      throw new Unavailable("this node's disk is full; free some space, or drain the node");
    }
  }
}
