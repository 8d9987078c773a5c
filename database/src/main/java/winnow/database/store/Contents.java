package winnow.database.store;

import org.jspecify.annotations.Nullable;
import winnow.model.log.Write;
import winnow.replica.Replica;

/** All that one copy of a partition holds, in rows and in segments. */
record Contents(
    Totals totals, Headers headers, OldVersions oldVersions, Segments segments, Space space) {

  static Contents open(Replica replica) {
    Totals totals = new Totals(replica.rows(), replica.counters());
    Segments segments = new Segments(replica, totals);
    Space space = new Space(replica, totals, segments);
    segments.dropStrays(space::isEmptied);
    OldVersions oldVersions = new OldVersions(replica, totals, space);
    return new Contents(totals, new Headers(replica.rows()), oldVersions, segments, space);
  }

  void write(long tid, Write write) {
    Body body = space.append(write.id(), write.body(), Body.checksum(write.body()));
    Header previous = headers.write(write.id(), tid, body, write.refs());
    if (previous == null) {
      totals.objects++;
    } else {
      oldVersions.keep(previous, tid, write);
    }
  }

  /** Null if the object did not exist at the snapshot, or that version is pruned or purged. */
  @Nullable Header at(long id, long snapshot) {
    Header newest = headers.get(id);
    return newest == null ? null : oldVersions.at(newest, snapshot);
  }

  /** Returns the blocking work that must finish before the rows are written. */
  Runnable flush() {
    headers.flush();
    oldVersions.flush();
    space.flush();
    totals.flush();
    return segments.flush();
  }

  void close() {
    segments.close();
    totals.close();
  }
}
