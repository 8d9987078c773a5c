package winnow.backup.continuous;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Summary;
import winnow.backup.reach.ScratchGraph;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
import winnow.store.BulkCalls;
import winnow.transfer.TransferFailure;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * The part of a backup that a running database has lost below some objects. It ends at the objects
 * that the database still has, such as the old parent or a shared picture. It reads the backup's
 * indexes, and then only the parts that have or name its objects.
 */
public final class Subtree {
  private static final int IDS_A_READ = 10_000;

  final BackedUpState state;
  final long[] tops;
  final IdSet leftOut;
  final IdSet members = new IdSet();
  IdSet lostInState = new IdSet();
  long highestIdInState;
  private final List<String> notes = new ArrayList<>();
  private IdSet shared = new IdSet();
  private IdSet formerParents = new IdSet();
  private IdSet withAncestors = new IdSet();

  /**
   * Without a TID, it takes the last state before any top was reclaimed. It changes nothing.
   *
   * @param leftOut objects at which it ends too. The references to them are dropped
   */
  public Subtree(
      WinnowClient client,
      BackupFiles files,
      Catalog catalog,
      OptionalLong at,
      IdSet leftOut,
      long... tops) {
    this.tops = tops;
    this.leftOut = leftOut;
    client
        .versions(ReadRequest.newBuilder().addAllIds(Longs.asList(tops)).build())
        .getObjectsList()
        .forEach(Subtree::requireReclaimed);
    BackedUpState wanted =
        at.isPresent() ? BackedUpState.of(files, catalog, at) : lastState(client, files, catalog);
    state = wanted.fromASoundBase(candidate -> collect(client, candidate), notes::add);
    if (at.isEmpty()) {
      requireLastVersions();
    }
  }

  /**
   * The members that seem to have stood above a top, as {@link FormerParents} finds them. Also the
   * deleted objects that are not reclaimed yet, and that a member would make reachable again.
   */
  public IdSet formerParents(WinnowClient client) {
    IdSet all = formerParents.and(members);
    all.addAll(new DeletedAmong(shared, client).find());
    return all;
  }

  /** What an operator should know about the folder, although it does not harm this subtree. */
  public List<String> notes() {
    return List.copyOf(notes);
  }

  public long tid() {
    return state.tid();
  }

  public long objects() {
    return members.size();
  }

  /** How many objects that the database still has are referred to. */
  public long shared() {
    return shared.size();
  }

  /** The members whose body was damaged in every copy, and is empty in the backup. */
  public IdSet lost() {
    return lostInState.and(members);
  }

  /** The members, and the reclaimed objects that have led to any of them since the state's base. */
  IdSet withAncestors(WinnowClient client) {
    if (withAncestors.isEmpty()) {
      withAncestors = findAncestors(client);
    }
    return withAncestors;
  }

  private IdSet findAncestors(WinnowClient client) {
    IdSet found = members.copy();
    try (FormerHolders holders = new FormerHolders(state)) {
      for (IdSet level = members; !level.isEmpty(); ) {
        IdSet above = new IdSet();
        List<Long> unseen =
            LongStream.of(holders.of(level).toArray())
                .filter(id -> !found.contains(id))
                .boxed()
                .toList();
        for (List<Long> some : Lists.partition(unseen, IDS_A_READ)) {
          client
              .versions(ReadRequest.newBuilder().addAllIds(some).build())
              .getObjectsList()
              .stream()
              .filter(it -> it.getState() == StoredObject.State.RECLAIMED)
              .forEach(it -> above.add(it.getId()));
        }
        found.addAll(above);
        level = above;
      }
    }
    return found;
  }

  /** Nothing says where a restore or a forced recovery left the history that it came from. */
  private BackedUpState lastState(WinnowClient client, BackupFiles files, Catalog catalog) {
    BackedUpState last = new LastStateWith(files, catalog, tops).find();
    if (catalog.founded() != client.status().getFounded()
        || !catalog.current().contains(last.sources().getLast())) {
      throw new TransferFailure(
          "the backup has these objects from before this database was restored or recovered, so it may have versions that this database never had. Give --at the TID that it went back to, or an earlier one; "
              + catalog.describeCoverage());
    }
    return last;
  }

  private BackedUpState collect(WinnowClient client, BackedUpState from) {
    IdSet inBackup = new IdSet();
    lostInState = new IdSet();
    int readings = from.hasSummaries() ? BlockGraph.USUAL_READINGS : 0;
    try (var graph = new BlockGraph(readings, (blocks, to) -> load(from, blocks, to, inBackup))) {
      IdSet all = walk(client, graph, from, inBackup, new IdSet());
      formerParents = new FormerParents(from, graph, IdSet.of(tops), all).find();
      IdSet strangers = leftOut.without(all).without(shared);
      if (!strangers.isEmpty()) {
        throw new TransferFailure(
            "--without names objects that would not be restored anyway: "
                + TransferFailure.some(strangers));
      }
      highestIdInState = from.highestId();
      members.addAll(leftOut.isEmpty() ? all : walk(client, graph, from, inBackup, leftOut));
      return from;
    }
  }

  private void load(BackedUpState from, Optional<IdSet> blocks, ScratchGraph to, IdSet inBackup) {
    Object turn = new Object();
    Consumer<List<BulkCalls.Item>> adding =
        items -> {
          synchronized (turn) {
            items.forEach(item -> to.add(item.id(), item.refs(), item.body().length));
          }
        };
    var found = blocks.isPresent() ? from.readBlocks(blocks.get(), adding) : from.read(adding);
    inBackup.addAll(found.objects());
    lostInState.addAll(found.lost());
  }

  /** A member that was reclaimed later than a top may have been edited in between. */
  private void requireLastVersions() {
    IdSet written = new IdSet();
    IdSet blocks = Summary.blocksOf(members);
    state
        .onward()
        .readHistory(
            part -> part.newestTid() > state.tid() && part.held().intersects(blocks),
            version -> {
              if (version.tid() > state.tid() && members.contains(version.id())) {
                written.add(version.id());
              }
            });
    if (!written.isEmpty()) {
      throw new TransferFailure(
          "the last state with all these objects is at TID %d, and %s were written after it. Restore those apart, and leave them out here or name them in --without. Or give --at %d to take the older versions"
              .formatted(state.tid(), TransferFailure.some(written), state.tid()));
    }
  }

  /** Returns the reclaimed objects that the tops lead to. */
  private IdSet walk(
      WinnowClient client, BlockGraph graph, BackedUpState from, IdSet inBackup, IdSet ends) {
    IdSet found = new IdSet();
    IdSet seen = IdSet.of(tops);
    seen.addAll(ends);
    shared = new IdSet();
    for (List<Long> level = Longs.asList(tops); !level.isEmpty(); ) {
      IdSet gone = new IdSet();
      for (List<Long> some : Lists.partition(level, IDS_A_READ)) {
        var request = ReadRequest.newBuilder().addAllIds(some).build();
        for (StoredObject object : client.versions(request).getObjectsList()) {
          (object.getState() == StoredObject.State.PRESENT ? shared : gone).add(object.getId());
        }
      }
      graph.load(gone);
      LongArrayList below = new LongArrayList();
      gone.forEach(
          id -> {
            requireIn(from, inBackup, id);
            graph.visit(
                id,
                ref -> {
                  if (seen.add(ref)) {
                    below.add(ref);
                  }
                });
          });
      found.addAll(gone);
      level = below;
    }
    return found;
  }

  private static void requireIn(BackedUpState state, IdSet inBackup, long id) {
    if (!inBackup.contains(id)) {
      throw new TransferFailure(
          "the backup has no object %d at TID %d. Give --at a TID from before the detach; %s"
              .formatted(id, state.tid(), state.catalog().describeCoverage()));
    }
  }

  private static void requireReclaimed(StoredObject top) {
    if (top.getState() == StoredObject.State.PRESENT) {
      throw new TransferFailure(
          "object %d has not been reclaimed. 'winnow undo' or 'winnow relink' brings it back, with its own ids"
              .formatted(top.getId()));
    }
    if (top.getState() != StoredObject.State.RECLAIMED) {
      throw new TransferFailure("this database has never had an object " + top.getId());
    }
  }
}
