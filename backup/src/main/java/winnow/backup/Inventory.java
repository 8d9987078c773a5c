package winnow.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.ledger.state.GraceClock;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Safeguards;
import winnow.store.BulkCalls;
import winnow.transfer.ReclaimedSet;

/** What a file holds, gathered in file order, and the rules that it must keep as a whole. */
final class Inventory {
  private static final long MAX_RUN = 1 << 20;

  final ReclaimedSet reclaimed = new ReclaimedSet();
  final IdSet defined = new IdSet();
  private IdSet referenced = new IdSet();

  /** The objects after each {@link Part.Later}, up to the next. */
  private final List<IdSet> laterObjects = new ArrayList<>();

  private boolean hasReplaced;
  private boolean bodiesHoldIds;
  private long tid;

  private Part.@Nullable Start start;
  private Optional<Safeguards> safeguards = Optional.empty();
  private boolean ended;
  private long digest;
  private long objects;
  private long nextId;
  private long place = -1;

  void add(Format.Placed placed) {
    boolean first = place < 0;
    place = placed.place();
    require(!ended, "more follows the record that ends the export");

    switch (placed.part()) {
      case Part.Start given -> begin(given, first);
      case Part.StartWithSettings given -> {
        begin(given.start(), first);
        add(given.safeguards());
      }
      case Part.Later later -> {
        require(restores(), "only an export can move on to a later TID");
        moveTo(later.tid(), later.nextId());
        laterObjects.add(new IdSet());
      }
      case Part.Stored _, Part.Lost _ -> add(placed.part().object().orElseThrow());
      case Part.Gone gone -> add(gone);
      case Part.BodiesHoldIds _ -> bodiesHoldIds = true;
      case Part.End end -> {
        end(end.objects());
        require(
            Math.max(nextId, tid()) <= ImportLimits.WITHOUT_DIGEST,
            "without a digest, ids and the TID must be below " + ImportLimits.WITHOUT_DIGEST);
      }
      case Part.EndWithDigest end -> {
        end(end.objects());
        require(
            end.sum() == digest,
            "the export does not match its digest, so it has changed since it was written. Use another copy or, if you edited it on purpose, remove \"digest\" from this line");
      }
    }
    digest += Part.weighted(placed.digest(), laterObjects.size());
  }

  /**
   * Whether some objects in the file do not count, so that those that do must be {@link
   * #recount}ed.
   */
  boolean hasReplaced() {
    return hasReplaced;
  }

  boolean bodiesHoldIds() {
    return bodiesHoldIds;
  }

  /** After the last record: for one reading of the file, hands on the objects that count. */
  Consumer<Format.Placed> counting(BiConsumer<Format.Placed, BulkCalls.Item> receiver) {
    int[] laters = {0};
    return placed -> {
      if (placed.part() instanceof Part.Later) {
        laters[0]++;
      }
      placed
          .part()
          .object()
          .filter(item -> !isReplaced(item.id(), laters[0]))
          .ifPresent(item -> receiver.accept(placed, item));
    };
  }

  /** For one more reading, which forgets the references of objects that were replaced. */
  Consumer<Format.Placed> recount(Consumer<BulkCalls.Item> receiver) {
    defined.removeAll(reclaimed.among(defined));
    referenced = new IdSet();
    return counting(
        (_, item) -> {
          LongStream.of(item.refs()).forEach(referenced::add);
          receiver.accept(item);
        });
  }

  private boolean isReplaced(long id, int laters) {
    return hasReplaced
        && (reclaimed.contains(id)
            || laterObjects.stream().skip(laters).anyMatch(later -> later.contains(id)));
  }

  private void moveTo(long givenTid, long givenNextId) {
    require(givenTid >= tid && givenTid < ImportLimits.EXPORT, "the TID is out of range");
    require(givenNextId >= 0 && givenNextId <= ImportLimits.EXPORT, "nextId is out of range");
    tid = givenTid;
    nextId = Math.max(nextId, givenNextId);
  }

  /** The objects since the newest {@link Part.Later}, or since the start. */
  private IdSet newestObjects() {
    return laterObjects.isEmpty() ? defined : laterObjects.getLast();
  }

  /** After the last record. Returns the ids that are referred to and missing. */
  IdSet close() {
    place = Math.max(place, 1);
    require(start == null || ended, "the export ends without its last record; it was cut short");
    require(
        defined.contains(Ids.ROOT),
        "the file ends without a root, object 0, so all in it would be garbage");
    IdSet missing = referenced.without(defined);
    // Nothing needs it any more, and the load gathers its own.
    referenced = new IdSet();
    return missing;
  }

  long objects() {
    return defined.size();
  }

  /** The first id to hand out, for an import that began at {@code importTid}. */
  long nextIdAt(long importTid) {
    return restores() ? Import.idAfterRestore(nextId, tid(), importTid) : nextId;
  }

  /** Whether the file is an export. */
  boolean restores() {
    return start != null;
  }

  /** The highest of the database that was exported, or 0. */
  long tid() {
    return tid;
  }

  private void end(long declared) {
    require(
        declared == objects,
        "the export was made with %d objects, but %d are in the file".formatted(declared, objects));
    ended = true;
  }

  private void add(BulkCalls.Item item) {
    long id = checked(item.id());
    refuse(restores() ? ImportLimits.toExportedSize(item) : ImportLimits.toSize(item));
    if (reclaimed.contains(id) || !newestObjects().add(id)) {
      throw repeated(id);
    }
    hasReplaced |= !laterObjects.isEmpty() && !defined.add(id);
    for (long ref : item.refs()) {
      referenced.add(checked(ref));
    }
    objects++;
    nextId = Math.max(nextId, id + 1);
  }

  Optional<Safeguards> safeguards() {
    return safeguards;
  }

  private void begin(Part.Start given, boolean first) {
    require(first, "the record that starts an export must come first");
    start = given;
    moveTo(given.tid(), given.nextId());
  }

  private void add(Safeguards given) {
    String objection = GraceClock.objectionToGrace(given.graceMs());
    require(objection.isEmpty(), objection);
    if (given.hasOwnLimit()) {
      try {
        RestoredSafeguards.limitOrder(given.sweepLimit());
      } catch (IllegalArgumentException e) {
        throw flaw("\"sweepLimit\" must be as 'winnow sweep limit' takes it");
      }
    }
    safeguards = Optional.of(given);
  }

  private void add(Part.Gone gone) {
    require(
        gone.count() > 0 && gone.count() <= MAX_RUN, "a run of reclaimed ids has 1 to " + MAX_RUN);
    long first = checked(gone.first());
    long last = checked(first + gone.count() - 1);
    long taken = newestObjects().next(first);
    if (taken >= 0 && taken <= last) {
      throw repeated(taken);
    }
    long earlier = defined.next(first);
    hasReplaced |= earlier >= 0 && earlier <= last;
    for (long from = first, to; from <= last; from = to) {
      to = Math.min(last + 1, Ids.nextBlock(from));
      reclaimed.addRun(from, (int) (to - from));
    }
    nextId = Math.max(nextId, last + 1);
  }

  private long checked(long id) {
    refuse(ImportLimits.toId(id, restores() ? ImportLimits.EXPORT : ImportLimits.PLAIN));
    return id;
  }

  private void refuse(Optional<String> objection) {
    if (objection.isPresent()) {
      throw flaw(objection.get());
    }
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
