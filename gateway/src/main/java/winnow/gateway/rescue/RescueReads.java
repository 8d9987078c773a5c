package winnow.gateway.rescue;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.SortedIds;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;
import winnow.model.message.UndoCalls;

/**
 * The reads of one undo or relink. One that needs more than {@code maxBytes} is TOO_LARGE. In a
 * fiber.
 */
public record RescueReads(Database database, long maxBytes) {
  boolean bodiesHoldIds() {
    return database.declare(false) != 0;
  }

  public void refuseIfBodiesHoldIds() {
    if (bodiesHoldIds()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "the application has declared that its bodies hold ids, so its next save would drop a reference that is added without the body. Undo the whole commit, or pause reclaiming and link the object through the application");
    }
  }

  /** Whether this refusal is no answer yet, since the call can be made again with more memory. */
  public boolean mayPassWithMore(Refusal refusal) {
    return refusal.code() == Refusal.Code.TOO_LARGE && maxBytes < Api.MAX_COMMIT_BYTES;
  }

  /** With their references and bodies. */
  public List<Stored> parents(long[] ids, long at) {
    List<Stored> parents = new ArrayList<>();
    long left = maxBytes;
    for (List<Long> some : Lists.partition(Longs.asList(ids), Api.MAX_READ_IDS)) {
      Api.Snapshot read =
          database
              .readWithin(Longs.toArray(some), at, left)
              .orElseThrow(RescueReads::parentsTooLarge);
      for (Stored parent : read.objects()) {
        left -= Write.bytes(parent.refs(), parent.body().length);
        parents.add(parent);
      }
    }
    return parents;
  }

  public IdSet reclaimedAmong(long[] ids) {
    IdSet reclaimed = new IdSet();
    versions(ids)
        .filter(it -> it.state() == StoreCalls.State.RECLAIMED)
        .forEach(it -> reclaimed.add(it.id()));
    return reclaimed;
  }

  /** A commit would be refused too, but a repeat of the call would not learn why. */
  public void refuseUnlessPresent(long[] ids) {
    long[] missing =
        versions(ids)
            .filter(it -> it.state() != StoreCalls.State.PRESENT)
            .mapToLong(Stored::id)
            .toArray();
    if (missing.length > 0) {
      throw Refusal.naming(
          Refusal.Code.DANGLING_REFERENCE,
          missing,
          "nothing was linked, since these objects were reclaimed or never created");
    }
  }

  Stream<Stored> versions(long[] ids) {
    return versions(ids, 0);
  }

  Stream<Stored> versions(long[] ids, long at) {
    return Lists.partition(Longs.asList(ids), Api.MAX_READ_IDS).stream()
        .flatMap(some -> database.versions(Longs.toArray(some), at).objects().stream());
  }

  /** Those of the objects that hold the same as just after the commit at this TID. */
  Map<Long, LaterWorkCalls.Likeness> unchangedAmong(long[] ids, long tid) {
    Map<Long, LaterWorkCalls.Likeness> unchanged = new HashMap<>();
    if (ids.length > 0) {
      List<LaterWorkCalls.Likeness> found = database.evidence().compare(tid, ids, bodiesHoldIds());
      for (int i = 0; i < ids.length; i++) {
        if (!found.get(i).equals(LaterWorkCalls.Likeness.NONE)) {
          unchanged.put(ids[i], found.get(i));
        }
      }
    }
    return unchanged;
  }

  /**
   * What a commit dropped, for each parent that lost something. The stores leave out parents that
   * have been reclaimed, but the ledger, which answers once they have let the versions go, does
   * not.
   */
  List<UndoCalls.Earlier> droppedBy(long tid) {
    List<UndoCalls.Earlier> versions =
        database.evidence().replacedBy(tid, false, Map.of(), maxBytes);
    if (!versions.stream().allMatch(it -> it.dropped().known())) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "an earlier release stored commit "
              + tid
              + ", and did not note what it dropped; undo all of it, or relink");
    }
    return versions.stream().filter(it -> !it.dropped().runs().isEmpty()).toList();
  }

  /** The dropped references that their parents lack. The two lists are in the same order. */
  static ReferenceSet lacking(List<UndoCalls.Earlier> dropped, List<Stored> parents) {
    ReferenceSet.Builder lacking = new ReferenceSet.Builder();
    for (int i = 0; i < dropped.size(); i++) {
      Stored parent = parents.get(i);
      if (parent.state() == StoreCalls.State.PRESENT) {
        lacking.add(
            parent.id(),
            SortedIds.minus(SortedIds.of(dropped.get(i).refs()), SortedIds.of(parent.refs())));
      }
    }
    return lacking.build();
  }

  static long[] idsOf(List<UndoCalls.Earlier> versions) {
    return versions.stream().mapToLong(UndoCalls.Earlier::id).toArray();
  }

  private static Refusal parentsTooLarge() {
    return new Refusal(
        Refusal.Code.TOO_LARGE,
        "the parents are too large for one commit; relink under each by itself");
  }
}
