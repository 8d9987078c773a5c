package winnow.testkit.chaos.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.v1.Check;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.ReferrersRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/**
 * Everyday work on small documents in one folder. A document has four aligned ids, so any of them
 * names it, and those that it leaves unused must read as absent.
 */
final class Clerk {
  private static final int SPAN = 4;
  private static final int DOCUMENTS_A_BLOCK = 32;
  private static final int FULL = 8;

  private final Client client;
  private final Office office;
  private final long folderId;
  private long nextId;
  private int documentsLeft;
  private long lastOrphan;

  Clerk(Client client, Office office, long folderId) {
    this.client = client;
    this.office = office;
    this.folderId = folderId;
  }

  void step() {
    int dice = client.random.nextInt(100);
    if (dice < 5) {
      abandonUpload();
      return;
    }
    long boardId = office.board(client.random);
    List<StoredObject> seen =
        client.read(dice < 25 ? List.of(folderId, boardId) : List.of(folderId));
    StoredObject folder = seen.getFirst();
    if (folder.getRefsCount() == 0) {
      create(folder);
    } else if (dice < 20) {
      trade(folder, seen.getLast());
    } else if (dice < 25) {
      touchIfUnchanged(folder, seen.getLast());
    } else if (dice < 45) {
      edit(anyOf(folder));
    } else if (dice < 70 || folder.getRefsCount() >= FULL) {
      detach(folder);
    } else {
      create(folder);
    }
  }

  private void create(StoredObject folder) {
    List<Write> writes = newDocument();
    writes.add(client.rewrite(folder, with(folder, writes.getFirst().getId())));
    client.commit(writes);
  }

  private void abandonUpload() {
    List<Write> writes = newDocument();
    if (client.commit(writes)) {
      orphaned(writes.getFirst().getId());
    }
  }

  /** A chain of parts. The last may close a cycle, or refer to itself or twice to an asset. */
  private List<Write> newDocument() {
    if (documentsLeft == 0) {
      nextId = Math.ceilDiv(client.allocate(SPAN * (DOCUMENTS_A_BLOCK + 1)), SPAN) * SPAN;
      documentsLeft = DOCUMENTS_A_BLOCK;
    }
    documentsLeft--;
    long top = nextId;
    nextId += SPAN;
    long last = top + client.random.nextInt(SPAN);
    List<Write> writes = new ArrayList<>();
    for (long id = top; id < last; id++) {
      writes.add(client.write(id, 0, List.of(id + 1)));
    }
    long asset = office.asset(client.random);
    List<List<Long>> endings =
        List.of(List.of(), List.of(top), List.of(top, asset), List.of(asset, last, asset));
    writes.add(client.write(last, 0, endings.get(client.random.nextInt(endings.size()))));
    return writes;
  }

  /** Rewrites one part, and may drop its references, which orphans the parts after it. */
  private void edit(long document) {
    List<StoredObject> parts = present(document);
    if (!parts.isEmpty()) {
      StoredObject part = parts.get(client.random.nextInt(parts.size()));
      client.commit(
          List.of(client.rewrite(part, client.chance(15) ? List.of() : part.getRefsList())));
    }
    if (client.chance(5)) {
      askReferrers(document);
    }
    if (client.chance(1)) {
      client.explain(document + client.random.nextInt(SPAN));
    }
  }

  private void detach(StoredObject folder) {
    long document = anyOf(folder);
    if (client.commit(List.of(client.rewrite(folder, without(folder, document))))) {
      orphaned(document);
    }
  }

  /** Moves a document to the board, or takes one from it, or shares one with it. */
  private void trade(StoredObject folder, StoredObject board) {
    boolean take = board.getRefsCount() > client.random.nextInt(FULL);
    StoredObject from = take ? board : folder;
    StoredObject to = take ? folder : board;
    long document = anyOf(from);
    if (client.chance(50)) {
      tradeByEdit(folder, board.getId(), document, take);
      return;
    }
    List<Long> left = client.chance(20) ? from.getRefsList() : without(from, document);
    client.commit(List.of(client.rewrite(from, left), client.rewrite(to, with(to, document))));
  }

  /** The board may have changed since it was read, and may have the document or have lost it. */
  private void tradeByEdit(StoredObject folder, long board, long document, boolean take) {
    Edit.Builder edit = Edit.newBuilder().setId(board);
    client.commit(
        CommitRequest.newBuilder()
            .addWrites(
                client.rewrite(folder, take ? with(folder, document) : without(folder, document)))
            .addEdits(take ? edit.addDrop(document) : edit.addAdd(document)));
  }

  /** An edit leaves no body of its own, so the folder is written too, as a sign for the checker. */
  private void editUnread(long id) {
    StoredObject folder = client.read(List.of(folderId)).getFirst();
    client.commit(
        CommitRequest.newBuilder()
            .addWrites(client.rewrite(folder, folder.getRefsList()))
            .addEdits(
                Edit.newBuilder().setId(id).addAdd(office.asset(client.random)).addDrop(id + 1)));
    present(id);
  }

  private void touchIfUnchanged(StoredObject folder, StoredObject other) {
    client.commit(
        CommitRequest.newBuilder()
            .addWrites(client.rewrite(folder, folder.getRefsList()))
            .addChecks(Check.newBuilder().setId(other.getId()).setVersion(other.getVersion())));
  }

  private void orphaned(long document) {
    int dice = client.random.nextInt(100);
    long previous = lastOrphan;
    lastOrphan = document;
    if (dice < 25) {
      client.atWindowsEnd(() -> relink(client.chance(70) ? document : document | 1));
    } else if (dice < 30) {
      client.later(Duration.ZERO, client.shared.window(), () -> relink(document));
    } else if (dice < 38 && previous != 0) {
      client.atWindowsEnd(() -> tie(document, previous));
    } else if (dice < 48) {
      client.atWindowsEnd(() -> present(document));
    } else if (dice < 53) {
      client.atWindowsEnd(() -> followToTheGrave(document, 20));
    } else if (dice < 54) {
      client.later(Duration.ZERO, client.shared.beat(), () -> client.explain(document));
      client.atWindowsEnd(() -> client.explain(document + client.random.nextInt(SPAN)));
    } else if (dice < 62) {
      client.atWindowsEnd(() -> editUnread(document));
    }
  }

  /** Links by id, unread. If that is accepted, everything below must be there, now and later. */
  private void relink(long id) {
    StoredObject folder = client.read(List.of(folderId)).getFirst();
    client.commit(List.of(client.rewrite(folder, with(folder, id))));
    present(id);
  }

  /** Makes a cycle of two documents that were detached separately. */
  private void tie(long one, long other) {
    List<StoredObject> pair = client.read(List.of(one, other));
    if (one != other
        && pair.stream().allMatch(Clerk::isPresent)
        && client.commit(
            List.of(
                client.rewrite(pair.getFirst(), with(pair.getFirst(), other)),
                client.rewrite(pair.getLast(), with(pair.getLast(), one))))) {
      present(one);
      orphaned(other);
    }
  }

  /** Looks until the object is reclaimed, and then tries to link, write, edit or check it. */
  private void followToTheGrave(long id, int looks) {
    StoredObject object = client.read(List.of(id)).getFirst();
    if (isPresent(object)) {
      if (looks > 0) {
        Duration pause = Duration.ofSeconds(21L - looks);
        client.later(pause, pause, () -> followToTheGrave(id, looks - 1));
      }
      return;
    }
    client.later(
        Duration.ZERO,
        Duration.ofSeconds(client.chance(50) ? 0 : 60),
        () -> {
          switch (client.random.nextInt(5)) {
            case 0 -> client.commit(List.of(client.write(id, 0, List.of())));
            case 1 -> touchIfUnchanged(client.read(List.of(folderId)).getFirst(), object);
            case 2 -> editUnread(id);
            default -> relink(id);
          }
        });
  }

  private void askReferrers(long document) {
    var request = ReferrersRequest.newBuilder().setLimit(20).setId(document);
    if (client.chance(50)) {
      request.setId(office.asset(client.random)).setAfter(document);
    }
    client
        .anyWire()
        .attempt(WinnowGrpc.getReferrersMethod(), request.build(), Duration.ofMillis(500));
  }

  private List<StoredObject> present(long anyPart) {
    long top = anyPart / SPAN * SPAN;
    return client.read(LongStream.range(top, top + SPAN).boxed().toList()).stream()
        .filter(Clerk::isPresent)
        .toList();
  }

  private long anyOf(StoredObject holder) {
    return holder.getRefs(client.random.nextInt(holder.getRefsCount()));
  }

  private static boolean isPresent(StoredObject object) {
    return object.getState() == StoredObject.State.PRESENT;
  }

  private static List<Long> with(StoredObject holder, long id) {
    return Stream.concat(holder.getRefsList().stream(), Stream.of(id)).toList();
  }

  private static List<Long> without(StoredObject holder, long id) {
    return holder.getRefsList().stream().filter(ref -> ref != id).toList();
  }
}
