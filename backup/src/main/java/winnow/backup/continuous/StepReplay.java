package winnow.backup.continuous;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.backup.folder.Piece;
import winnow.model.IdSet;
import winnow.model.log.Replayed;
import winnow.store.BulkCalls;

/**
 * Takes the pieces of a backup's log, oldest first, and applies what a standby lacks of them.
 *
 * <p>A step of that log is in the order of its ids. It is sent in the order of its commits, and
 * each record ends with a commit, so the standby can be promoted between any two. Only a commit
 * that is larger than a record, or a step too large to be held, leaves it in between for a while.
 */
final class StepReplay implements Consumer<Piece> {
  private static final long MOST_HELD_BYTES = 128 << 20;

  private final StandbyWriter writer;
  private final List<Piece.Edited> pages = new ArrayList<>();

  /** The weight of the held versions that each commit wrote whole. */
  private final NavigableMap<Long, Long> bytesAt = new TreeMap<>();

  private long heldBytes;
  private long editedBytes;
  private boolean isSentInPart;
  private IdSet reclaimed = new IdSet();
  private long swept;
  private long newestAdded;

  StepReplay(StandbyWriter writer) {
    this.writer = writer;
  }

  static Replayed.Version replayed(BulkCalls.Item item, boolean isLost) {
    return new Replayed.Version(
        item.id(), item.refs(), item.body(), item.originalVersion(), isLost);
  }

  @Override
  public void accept(Piece piece) {
    switch (piece) {
      case Piece.Edited page -> hold(page);
      case Piece.Reclaimed(long after, IdSet ids) when after >= writer.place().swept() -> {
        reclaimed.addAll(ids);
        swept = Math.max(swept, after + 1);
      }
      case Piece.StepEnd(long through) -> end(through);
      default -> {}
    }
  }

  private void hold(Piece.Edited page) {
    List<BulkCalls.Version> versions = page.page().versions();
    pages.add(page);
    for (BulkCalls.Version version : versions) {
      bytesAt.merge(version.version(), StandbyWriter.weigh(version.item().bytes()), Long::sum);
      heldBytes += version.item().bytes();
    }
    editedBytes +=
        page.edits().stream()
            .mapToInt(BulkCalls.Edit::base)
            .distinct()
            .mapToLong(base -> versions.get(base).item().bytes())
            .sum();
    if (heldBytes > MOST_HELD_BYTES) {
      addThrough(Long.MAX_VALUE);
      forgetPages();
      isSentInPart = true;
    }
  }

  private void end(long through) {
    if (!isSentInPart) {
      // A list that is edited goes whole into each record, so wide ones make for fewer records.
      long limit = Math.max(StandbyWriter.RECORD_BYTES / 2, editedBytes);
      long bytes = 0;
      for (var commit :
          bytesAt.subMap(writer.place().through(), false, Long.MAX_VALUE, true).entrySet()) {
        if (bytes > 0 && bytes + commit.getValue() > limit) {
          long before = bytesAt.lowerKey(commit.getKey());
          addThrough(before);
          writer.reach(writer.place().after(before, 0));
          bytes = 0;
        }
        bytes += commit.getValue();
      }
    }
    if (through > writer.place().through()) {
      addThrough(through);
      writer.reach(writer.place().after(through, 0));
    }
    if (!reclaimed.isEmpty()) {
      writer.reclaim(reclaimed, writer.place().after(through, swept));
    }
    forgetPages();
    isSentInPart = false;
    reclaimed = new IdSet();
  }

  private void addThrough(long tid) {
    long after = writer.place().through();
    List<Piece.Versions> newest = pages.stream().map(page -> page.through(tid)).toList();
    for (Piece.Versions page : newest) {
      for (BulkCalls.Version version : page.versions()) {
        if (after < version.version() && version.version() <= tid) {
          newestAdded = Math.max(newestAdded, version.version());
          writer.add(replayed(version.forExport(), page.isLost(version)), newestAdded);
        }
      }
    }
  }

  private void forgetPages() {
    pages.clear();
    bytesAt.clear();
    heldBytes = 0;
    editedBytes = 0;
  }
}
