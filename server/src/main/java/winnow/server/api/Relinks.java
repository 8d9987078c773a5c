package winnow.server.api;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.transfer.CopyMark;

/** Appends a reference to a parent for an operator. Attempts with one ticket share a request id. */
final class Relinks {
  private static final int TRIES = 20;

  /** Within the ten minutes for which the ledger knows a request id. */
  private static final long TICKET_MS = 480_000;

  private Relinks() {}

  /**
   * In a fiber. Returns a version of the parent that refers to the object.
   *
   * @param onlyCopy a mark that no other child of the parent may have
   */
  static long link(
      Database database,
      Optional<Order.Ticket> brought,
      long id,
      long parentId,
      Optional<CopyMark> onlyCopy) {
    Order.Ticket now = database.newTicket();
    Order.Ticket ticket = brought.orElse(now);
    // It would never grow too old, and so outlast the ledger's memory of its request id.
    if (ticket.position() > now.position()) {
      throw new Refusal(Refusal.Code.INVALID, "the relink's ticket is not of this database");
    }
    if (ticket.position() < database.positionAgo(TICKET_MS)) {
      throw new Refusal(Refusal.Code.CONFLICT, "the relink's ticket is too old; get a new one");
    }
    String requestId = Api.RELINK_PREFIX + "%d/%d/%d".formatted(ticket.nonce(), id, parentId);
    OptionalLong made = database.committedAt(requestId);
    for (int tries = 1; made.isEmpty(); tries++) {
      try {
        return append(database, requestId, id, parentId, onlyCopy);
      } catch (Refusal refusal) {
        // Another attempt may have been made meanwhile.
        made = database.committedAt(requestId);
        if (made.isEmpty() && (refusal.code() != Refusal.Code.CONFLICT || tries == TRIES)) {
          throw refusal;
        }
      }
    }
    return made.getAsLong();
  }

  private static long append(
      Database database, String requestId, long id, long parentId, Optional<CopyMark> onlyCopy) {
    StoreCalls.Stored parent = read(database, parentId);
    if (Arrays.stream(parent.refs()).anyMatch(ref -> ref == id)) {
      // Another attempt may have made it since this one began, and the parent been saved again.
      return database.committedAt(requestId).orElse(parent.version());
    }
    onlyCopy.ifPresent(mark -> requireNoCopy(database, parent, mark));
    long[] refs = LongStream.concat(Arrays.stream(parent.refs()), LongStream.of(id)).toArray();
    Api.Put put = new Api.Put(parentId, parent.version(), refs, parent.body());
    return database.commit(new Api.Transaction(requestId, List.of(put), List.of()));
  }

  private static void requireNoCopy(Database database, StoreCalls.Stored parent, CopyMark mark) {
    OptionalLong copy =
        mark.findAmong(
            parent.refs(),
            ids ->
                database.versions(ids, 0).objects().stream()
                    .allMatch(object -> object.state() == StoreCalls.State.ABSENT));
    if (copy.isPresent()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "%d already refers to another copy, %d".formatted(parent.id(), copy.getAsLong()),
          copy.getAsLong());
    }
  }

  private static StoreCalls.Stored read(Database database, long parentId) {
    StoreCalls.Stored parent = database.read(new long[] {parentId}, 0).objects().getFirst();
    if (parent.state() == StoreCalls.State.RECLAIMED) {
      throw new Refusal(
          Refusal.Code.RECLAIMED, "the parent " + parentId + " was reclaimed", parentId);
    }
    if (parent.state() == StoreCalls.State.ABSENT) {
      throw new Refusal(
          Refusal.Code.INVALID, "the parent " + parentId + " does not exist", parentId);
    }
    return parent;
  }
}
