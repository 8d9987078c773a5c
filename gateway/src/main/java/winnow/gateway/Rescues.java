package winnow.gateway;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import winnow.model.IdSet;
import winnow.model.ReferenceDiff;
import winnow.model.SortedIds;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;
import winnow.model.message.UndoCalls.Earlier;

/**
 * Makes the commits with which an operator takes a mistake back: an undo, or a relink.
 *
 * <p>Such a call may arrive twice, or long after its sender gave up. Attempts with one ticket share
 * a request id, so at most one commits. An undo of whole objects names their versions, so it cannot
 * overwrite anything newer. One that only adds references is refused if any commit has dropped a
 * reference to those objects since the ticket was made.
 */
public final class Rescues {
  private static final int TRIES = 20;

  /** Within the ten minutes for which the ledger knows a request id and a dropped reference. */
  private static final long TICKET_MS = 480_000;

  private final Database database;

  /** Only a fiber of the database's loop may use it. */
  public Rescues(Database database) {
    this.database = database;
  }

  /**
   * Appends the references that a parent lacks. Returns a version of the parent that has them all.
   *
   * @param check sees the parent before anything is added, and may refuse
   */
  public long relink(
      Optional<Order.Ticket> brought, long[] ids, long parentId, Consumer<Stored> check) {
    Order.Ticket ticket = usable(brought);
    // Only a call with all the same ids is a repeat.
    long allIds =
        Arrays.stream(ids).reduce((sum, id) -> HashCommon.murmurHash3(~sum) + id).orElseThrow();
    String requestId = Api.RELINK_PREFIX + "%d/%d/%d".formatted(ticket.nonce(), allIds, parentId);
    return once(
        requestId,
        TRIES,
        () -> {
          refuseIfBodiesHoldIds();
          Stored parent = parents(new long[] {parentId}).objects().getFirst();
          long[] present = SortedIds.of(parent.refs());
          long[] lacking =
              Arrays.stream(ids).filter(id -> Arrays.binarySearch(present, id) < 0).toArray();
          if (lacking.length == 0) {
            // Another attempt may have made it since this one began, and the parent been saved
            // again.
            return database.committedAt(requestId).orElse(parent.version());
          }
          check.accept(parent);
          Api.Put put = withRefs(parent, Longs.concat(parent.refs(), lacking));
          return link(requestId, List.of(put), IdSet.of(lacking), ticket);
        });
  }

  /**
   * Makes one commit that gives each object which the commit at {@code tid} rewrote its earlier
   * body and references, or else puts back just the references that it dropped.
   */
  public Api.Undone undo(Optional<Order.Ticket> brought, long tid, boolean linksOnly) {
    if (linksOnly && brought.isEmpty()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "an undo of links needs a ticket, so that a late copy of it cannot undo a later detach. Get one from /v1/ticket, and send it as 'ticket'");
    }
    Order.Ticket ticket = usable(brought);
    String requestId =
        Api.RELINK_PREFIX + "undo/%d/%d/%b".formatted(ticket.nonce(), tid, linksOnly);
    long made =
        linksOnly
            ? once(requestId, TRIES, () -> putLinksBack(requestId, ticket, tid))
            : once(requestId, 1, () -> putVersionsBack(requestId, tid));
    long[] written =
        database.committedAt(requestId).isEmpty() ? new long[0] : database.writtenBy(made);
    // By the time of a repeat, an object that the undo did restore may have been reclaimed too.
    IdSet leftOut = IdSet.of(database.writtenBy(tid)).without(IdSet.of(written));
    return new Api.Undone(made, written, reclaimedAmong(leftOut.toArray()));
  }

  private long[] reclaimedAmong(long[] ids) {
    return Lists.partition(Longs.asList(ids), Api.MAX_READ_IDS).stream()
        .flatMap(some -> database.versions(Longs.toArray(some), 0).objects().stream())
        .filter(object -> object.state() == StoreCalls.State.RECLAIMED)
        .mapToLong(Stored::id)
        .toArray();
  }

  private long putVersionsBack(String requestId, long tid) {
    List<Api.Put> puts =
        database.replacedBy(tid, true).stream()
            .map(it -> new Api.Put(it.id(), tid, it.refs(), it.body()))
            .toList();
    if (puts.isEmpty()) {
      throw new Refusal(
          Refusal.Code.INVALID, "commit " + tid + " rewrote no object that still exists");
    }
    return database.commit(new Api.Transaction(requestId, puts, List.of()));
  }

  private long putLinksBack(String requestId, Order.Ticket ticket, long tid) {
    refuseIfBodiesHoldIds();
    List<Earlier> versions = database.replacedBy(tid, false);
    if (!versions.stream().allMatch(it -> it.dropped().known())) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "an earlier release stored commit "
              + tid
              + ", and did not note what it dropped; undo all of it, or relink");
    }
    List<Earlier> dropping =
        versions.stream().filter(it -> !it.dropped().runs().isEmpty()).toList();
    if (dropping.isEmpty()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "commit " + tid + " dropped no reference from an object that still exists");
    }
    Api.Snapshot parents = parents(dropping.stream().mapToLong(Earlier::id).toArray());
    List<Api.Put> puts = new ArrayList<>();
    IdSet linked = new IdSet();
    for (int i = 0; i < dropping.size(); i++) {
      Stored parent = parents.objects().get(i);
      long[] refs = dropping.get(i).dropped().putBack(dropping.get(i).refs(), parent.refs());
      if (refs.length > parent.refs().length) {
        puts.add(withRefs(parent, refs));
        Arrays.stream(ReferenceDiff.of(parent.id(), parent.refs(), refs).added())
            .forEach(linked::add);
      }
    }
    if (puts.isEmpty()) {
      return database.committedAt(requestId).orElse(parents.tid());
    }
    return link(requestId, puts, linked, ticket);
  }

  /** The TID of the commit with this request id, which an attempt makes unless there is one. */
  private long once(String requestId, int mostTries, LongSupplier attempt) {
    OptionalLong made = database.committedAt(requestId);
    for (int tries = 1; made.isEmpty(); tries++) {
      try {
        return attempt.getAsLong();
      } catch (Refusal refusal) {
        // Another attempt may have been made meanwhile.
        made = database.committedAt(requestId);
        if (made.isEmpty() && (refusal.code() != Refusal.Code.CONFLICT || tries == mostTries)) {
          throw refusal;
        }
      }
    }
    return made.getAsLong();
  }

  private Order.Ticket usable(Optional<Order.Ticket> brought) {
    Order.Ticket ticket = brought.orElseGet(database::backdatedTicket);
    // It would never grow too old, and so outlast the ledger's memory of its request id.
    if (ticket.position() > database.newTicket().position()) {
      throw new Refusal(Refusal.Code.INVALID, "the ticket is not of this database");
    }
    if (ticket.position() < database.positionAgo(TICKET_MS)) {
      throw new Refusal(Refusal.Code.CONFLICT, "the ticket is too old; get a new one");
    }
    return ticket;
  }

  private void refuseIfBodiesHoldIds() {
    if (database.declare(false) != 0) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "the application has declared that its bodies hold ids, so its next save would drop a reference that is added without the body. Undo the whole commit, or pause reclaiming and link the object through the application");
    }
  }

  private long link(String requestId, List<Api.Put> puts, IdSet linked, Order.Ticket ticket) {
    return database.commitUnlessDropped(
        new Api.Transaction(requestId, puts, List.of()), linked, ticket.position());
  }

  /** They must exist, and fit in one commit. */
  private Api.Snapshot parents(long[] ids) {
    List<Stored> parents = new ArrayList<>();
    long tid = 0;
    long left = Api.MAX_COMMIT_BYTES;
    for (List<Long> some : Lists.partition(Longs.asList(ids), Api.MAX_READ_IDS)) {
      Api.Snapshot read =
          database
              .readWithin(Longs.toArray(some), 0, left)
              .orElseThrow(
                  () ->
                      new Refusal(
                          Refusal.Code.TOO_LARGE,
                          "the parents are too large for one commit; relink under each by itself"));
      for (Stored parent : read.objects()) {
        if (parent.state() == StoreCalls.State.RECLAIMED) {
          throw new Refusal(
              Refusal.Code.RECLAIMED, "the parent " + parent.id() + " was reclaimed", parent.id());
        }
        if (parent.state() == StoreCalls.State.ABSENT) {
          throw new Refusal(
              Refusal.Code.INVALID, "the parent " + parent.id() + " does not exist", parent.id());
        }
        left -= Write.bytes(parent.refs(), parent.body().length);
        parents.add(parent);
      }
      tid = read.tid();
    }
    return new Api.Snapshot(tid, parents);
  }

  private static Api.Put withRefs(Stored object, long[] refs) {
    return new Api.Put(object.id(), object.version(), refs, object.body());
  }
}
