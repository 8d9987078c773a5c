package winnow.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.model.log.Replayed;
import winnow.model.log.Write;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.store.freeing.DeadRanges;
import winnow.store.freeing.Wakeup;
import winnow.store.objects.Body;
import winnow.store.objects.EditableLists;
import winnow.store.objects.Header;
import winnow.store.objects.Headers;
import winnow.store.objects.ListEdits;
import winnow.store.objects.OldList;
import winnow.store.objects.OldVersions;
import winnow.store.objects.Superseded;
import winnow.store.repair.Damage;
import winnow.store.repair.FileCheck;
import winnow.store.segments.RegionMap;
import winnow.store.segments.Segments;

/** All that one copy of a partition holds, in rows and in segments. */
public record Contents(
    StoreTuning tuning,
    Rows rows,
    Totals totals,
    Headers headers,
    OldVersions oldVersions,
    ListEdits edits,
    Superseded superseded,
    Segments segments,
    RegionMap space,
    DeadRanges deaths,
    Damage damage,
    FileCheck files,
    Wakeup cleaner,
    Metering metering) {

  static Contents open(Replica replica, StoreTuning tuning, EditableLists lists) {
    RegionMap space = new RegionMap(replica.rows());
    Totals totals = new Totals(replica.rows());
    Wakeup cleaner = new Wakeup();
    DeadRanges deaths = new DeadRanges(replica, tuning.cleaning(), cleaner);
    Damage damage = new Damage(replica);
    Headers headers = new Headers(replica.rows(), totals);
    OldVersions oldVersions = new OldVersions(replica, totals, deaths, tuning.purging());
    Segments segments = new Segments(replica, totals, space, damage, tuning.reading());
    return new Contents(
        tuning,
        replica.rows(),
        totals,
        headers,
        oldVersions,
        new ListEdits(replica, headers, oldVersions, lists),
        new Superseded(replica.rows(), deaths),
        segments,
        space,
        deaths,
        damage,
        new FileCheck(replica, segments, space, damage),
        cleaner,
        new Metering(replica, tuning.reading().smallAnswerBytes()));
  }

  /** An edit whose list this copy {@link #lacksListOf lacks} is applied as if that were empty. */
  public void write(long tid, Write write) {
    Body body = segments.append(write.body());
    if (write.isEdit() && !lacksListOf(write.id())) {
      edits.apply(
          Objects.requireNonNull(headers.get(write.id())), tid, body, OldList.Change.of(write));
    } else {
      write(tid, 0, write, body);
    }
  }

  /** Writes a version that another database wrote at {@code originalVersion}. */
  public void writeImported(long tid, long originalVersion, Write write) {
    write(tid, originalVersion, write, segments.append(write.body()));
  }

  /** Writes a standby's next version of an object, whichever it had before. */
  public void writeReplayed(long tid, Replayed.Version version) {
    Header present = headers.get(version.id());
    Write write = version.replacing(present == null ? new long[0] : present.refs(rows));
    if (version.isLost()) {
      writeLost(tid, write);
    } else {
      writeImported(tid, version.original(), write);
    }
  }

  /** Whether a copy that is being filled has yet to get the newest version of an object. */
  public boolean lacksListOf(long id) {
    Header newest = headers.get(id);
    return newest == null || superseded.isInDoubt(newest);
  }

  /**
   * Writes a version whose body another database had lost. One byte stands in for it, under a
   * checksum that no single byte has, so every later check and copy finds it damaged too.
   */
  public void writeLost(long tid, Write write) {
    Body body = new Body(segments.append(new byte[1]).address(), 1, Body.CHECKSUM_OF_NO_BYTE);
    write(tid, 0, write, body);
    damage.addLost(new Header(write.id(), tid, body, null));
  }

  private void write(long tid, long originalVersion, Write write, Body body) {
    Header previous = headers.write(write.id(), tid, originalVersion, body, write.refs());
    if (previous == null) {
      totals.objects++;
    } else if (superseded.isInDoubt(previous)) {
      superseded.add(previous);
    } else {
      oldVersions.keep(previous, tid, write);
    }
  }

  /** Null if the object did not exist at the snapshot, or that version is pruned or purged. */
  public @Nullable Header at(long id, long snapshot) {
    Header newest = headers.get(id);
    return newest == null ? null : oldVersions.at(newest, snapshot);
  }

  /** Returns the blocking work that must finish before the rows are written. */
  Runnable flush() {
    headers.flush();
    oldVersions.flush();
    totals.flush(rows);
    return segments.flush();
  }

  void close() {
    edits.close();
    oldVersions.close();
    segments.close();

    damage.close();
    files.close();
  }
}
