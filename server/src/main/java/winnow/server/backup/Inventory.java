package winnow.server.backup;

import org.jspecify.annotations.Nullable;
import winnow.database.gateway.Api;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.Write;

/** What a file holds, gathered in file order, and the rules that it must keep as a whole. */
final class Inventory {
  /** A forced recovery moves the id counter up to a TID, so ids need the same range. */
  static final long ID_LIMIT = 1L << 62;

  private static final long TID_LIMIT = 1L << 62;
  private static final long MAX_RUN = 1 << 20;

  final IdSet reclaimed = new IdSet();
  private final IdSet defined = new IdSet();
  private final IdSet referenced = new IdSet();

  private Part.@Nullable Start start;
  private boolean ended;
  private long objects;
  private long nextId;
  private long place = -1;

  void add(Format.Placed placed) {
    boolean first = place < 0;
    place = placed.place();
    require(!ended, "more follows the record that ends the export");
    switch (placed.part()) {
      case Part.Start given -> {
        require(first, "the record that starts an export must come first");
        require(given.tid() >= 0 && given.tid() < TID_LIMIT, "the TID is out of range");
        require(given.nextId() >= 0 && given.nextId() <= ID_LIMIT, "nextId is out of range");
        start = given;
        nextId = given.nextId();
      }
      case Part.Stored(BulkCalls.Item item) -> add(item);
      case Part.Gone gone -> add(gone);
      case Part.End end -> {
        require(
            end.objects() == objects,
            "the export was made with %d objects, but %d are in the file"
                .formatted(end.objects(), objects));
        ended = true;
      }
    }
  }

  /** After the last record. Returns the ids that are referred to and missing. */
  IdSet close() {
    place = Math.max(place, 1);
    require(start == null || ended, "the export ends without its last record; it was cut short");
    require(
        defined.contains(Ids.ROOT),
        "the file ends without a root, object 0, so all in it would be garbage");
    return referenced.without(defined);
  }

  long objects() {
    return objects;
  }

  long nextId() {
    return nextId;
  }

  /** Whether the file is an export. */
  boolean restores() {
    return start != null;
  }

  /** The highest of the database that was exported, or 0. */
  long tid() {
    return start == null ? 0 : start.tid();
  }

  private void add(BulkCalls.Item item) {
    long id = checked(item.id());
    if (item.refs().length > Api.MAX_REFS
        || Write.bytes(item.refs(), item.body().length) > Api.MAX_COMMIT_BYTES) {
      throw flaw(
          "object %d is too large: the limits are %d references, and %d bytes counting 8 for a reference"
              .formatted(id, Api.MAX_REFS, Api.MAX_COMMIT_BYTES));
    }
    if (reclaimed.contains(id) || !defined.add(id)) {
      throw repeated(id);
    }
    for (long ref : item.refs()) {
      referenced.add(checked(ref));
    }
    objects++;
    nextId = Math.max(nextId, id + 1);
  }

  private void add(Part.Gone gone) {
    require(
        gone.count() > 0 && gone.count() <= MAX_RUN, "a run of reclaimed ids has 1 to " + MAX_RUN);
    long first = checked(gone.first());
    long last = checked(first + gone.count() - 1);
    long taken = defined.next(first);
    if (taken >= 0 && taken <= last) {
      throw repeated(taken);
    }
    for (long from = first, to; from <= last; from = to) {
      to = Math.min(last + 1, Ids.nextBlock(from));
      reclaimed.addRun(from, (int) (to - from));
    }
    nextId = Math.max(nextId, last + 1);
  }

  private long checked(long id) {
    if (id < 0 || id >= ID_LIMIT) {
      throw flaw(
          "id %s is out of range: imported ids are below %d"
              .formatted(Long.toUnsignedString(id), ID_LIMIT));
    }

    return id;
  }

  private Format.Flaw repeated(long id) {
    return flaw("id " + id + " has come before, as an object or as reclaimed");
  }

  private void require(boolean rule, String problem) {
    if (!rule) {
      throw flaw(problem);
    }
  }

  private Format.Flaw flaw(String problem) {
    return new Format.Flaw(place, problem);
  }
}
