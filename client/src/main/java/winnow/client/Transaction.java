package winnow.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * One try at the work given to {@link WinnowClient#transact}. It reads one snapshot, plus its own
 * writes, and commits only if nothing that it read has changed. For one thread.
 */
public final class Transaction {
  private static final int IDS_A_READ = 10_000;

  private final WinnowClient client;
  private final Map<Long, StoredObject> seen = new LinkedHashMap<>();
  private final Map<Long, Write> writes = new LinkedHashMap<>();

  /** Of objects that are neither seen nor written, so nothing that the work did depends on them. */
  private final Map<Long, Edit.Builder> edits = new LinkedHashMap<>();

  /** Objects created here, and not yet added by an edit. No stored list can have them. */
  private final Set<Long> unlinked = new HashSet<>();

  private long snapshot;
  private String history = "";
  private ByteString metadata = ByteString.EMPTY;

  Transaction(WinnowClient client) {
    this.client = client;
  }

  public StoredObject read(long id) {
    return read(List.of(id)).get(0);
  }

  /** Reads several objects in one round trip. */
  public List<StoredObject> read(List<Long> ids) {
    List<Long> missing =
        ids.stream().filter(id -> !seen.containsKey(id) && !writes.containsKey(id)).toList();
    if (!missing.isEmpty()) {
      ReadReply reply =
          client.read(
              ReadRequest.newBuilder()
                  .addAllIds(missing)
                  .setAt(snapshot)
                  .setHistory(history)
                  .build());
      snapshot = reply.getTid();
      history = reply.getHistory();
      client.noteRelease(reply);
      reply.getObjectsList().forEach(object -> seen.put(object.getId(), object));
      reply.getObjectsList().forEach(this::turnEditIntoWrite);
    }
    return ids.stream().map(this::current).toList();
  }

  /** Creates an object and returns its id. It is reclaimed unless something links it in time. */
  public long create(List<Long> refs, ByteString data) {
    long id = client.newId();
    unlinked.add(id);
    writes.put(id, Write.newBuilder().setId(id).addAllRefs(refs).setData(data).build());
    return id;
  }

  /** Replaces an object's references and body. */
  public void write(long id, List<Long> refs, ByteString data) {
    Write.Builder write = Write.newBuilder().setId(id).setVersion(read(id).getVersion());
    writes.put(id, write.addAllRefs(refs).setData(data).build());
  }

  /**
   * Appends a reference to {@code child}. The parent must exist. If the child is new and the work
   * does not read the parent, others' changes to the parent cause no conflict.
   */
  public void link(long parent, long child) {
    // An edit adds no repeat, and drops after it has added.
    if (mayEdit(parent) && unlinked.remove(child)) {
      editOf(parent).addAdd(child);
      return;
    }
    StoredObject object = readParent(parent);
    List<Long> refs = new ArrayList<>(object.getRefsList());
    refs.add(child);
    write(parent, refs, object.getData());
  }

  /**
   * Drops every reference to {@code child}. If the work does not read the parent, others' changes
   * to it cause no conflict.
   */
  public void unlink(long parent, long child) {
    if (mayEdit(parent)) {
      unlinked.remove(child);
      editOf(parent).addDrop(child);
      return;
    }
    StoredObject object = readParent(parent);
    write(
        parent,
        object.getRefsList().stream().filter(ref -> ref != child).toList(),
        object.getData());
  }

  /**
   * Gives the commit up to 64 KiB, such as who made it and why, for {@link
   * WinnowClient#listCommits}.
   */
  public void setMetadata(ByteString metadata) {
    this.metadata = metadata;
  }

  /** Returns the commit's TID, or the snapshot's if nothing was written. */
  long commit() {
    return writes.isEmpty() && edits.isEmpty() ? snapshot : submit(client::commit);
  }

  /** Gives {@code call} what was written and read, as a request that has no id yet. */
  <R> R submit(Function<CommitRequest, R> call) {
    try {
      return call.apply(request());
    } catch (WinnowException e) {
      if (e.error() == Failure.Error.RECLAIMED
          && e.failure().getIdsList().stream().anyMatch(this::isChecked)) {
        // The snapshot is out of date, and the work may have no need of that object.
        throw new WinnowException(e.failure().toBuilder().setError(Failure.Error.CONFLICT).build());
      }
      throw e;
    }
  }

  /** Reads each edited object, so that it is written whole. Returns whether there was any. */
  boolean turnEditsIntoWrites() {
    boolean any = !edits.isEmpty();
    while (!edits.isEmpty()) {
      read(edits.keySet().stream().limit(IDS_A_READ).toList());
    }
    return any;
  }

  private CommitRequest request() {
    CommitRequest.Builder request =
        CommitRequest.newBuilder().addAllWrites(writes.values()).setMetadata(metadata);
    edits.values().forEach(request::addEdits);
    for (StoredObject object : seen.values()) {
      if (isChecked(object.getId())) {
        request.addChecksBuilder().setId(object.getId()).setVersion(object.getVersion());
      }
    }
    return request.build();
  }

  private boolean mayEdit(long id) {
    return edits.containsKey(id)
        || (client.gatewaysTakeEdits() && !seen.containsKey(id) && !writes.containsKey(id));
  }

  private Edit.Builder editOf(long id) {
    return edits.computeIfAbsent(id, key -> Edit.newBuilder().setId(key));
  }

  private void turnEditIntoWrite(StoredObject object) {
    Edit.Builder edit = edits.remove(object.getId());
    if (edit != null) {
      List<Long> refs = new ArrayList<>(readParent(object.getId()).getRefsList());
      refs.addAll(edit.getAddList());
      refs.removeAll(new HashSet<>(edit.getDropList()));
      write(object.getId(), refs, object.getData());
    }
  }

  /** A reclaimed object can never change, and a check of it would be refused. */
  private boolean isChecked(long id) {
    StoredObject object = seen.get(id);
    return object != null
        && !writes.containsKey(id)
        && object.getState() != StoredObject.State.RECLAIMED;
  }

  /** Writing an absent parent would create it, as an orphan that takes its children with it. */
  private StoredObject readParent(long id) {
    StoredObject parent = read(id);
    if (parent.getState() == StoredObject.State.ABSENT) {
      throw new WinnowException(
          Failure.newBuilder()
              .setError(Failure.Error.INVALID)
              .setMessage(
                  "object " + id + " was never created, so it cannot be a parent; create it first")
              .addIds(id)
              .build());
    }
    return parent;
  }

  private StoredObject current(long id) {
    Write write = writes.get(id);
    if (write == null) {
      return Objects.requireNonNull(seen.get(id));
    }
    return StoredObject.newBuilder()
        .setId(id)
        .setState(StoredObject.State.PRESENT)
        .setVersion(write.getVersion())
        .addAllRefs(write.getRefsList())
        .setData(write.getData())
        .build();
  }
}
