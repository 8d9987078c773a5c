package winnow.backup.continuous;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import winnow.backup.folder.Catalog;
import winnow.backup.reach.ScratchGraph;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * The part of a backup that a running database has lost below one object. It ends at the objects
 * that the database still has, such as the old parent or a shared picture.
 */
public final class Subtree {
  private static final int IDS_A_READ = 10_000;

  final BackedUpState state;
  final long top;
  final IdSet members = new IdSet();
  final IdSet lostInState = new IdSet();
  private final List<String> notes = new ArrayList<>();
  private long shared;

  /** Without a TID, it takes the last state before the top was reclaimed. It changes nothing. */
  public Subtree(WinnowClient client, Path folder, Catalog catalog, OptionalLong at, long top) {
    this.top = top;
    requireReclaimed(client.read(top));
    BackedUpState wanted =
        at.isPresent()
            ? BackedUpState.of(folder, catalog, at)
            : new LastStateWith(folder, catalog, top).find();
    state = wanted.fromASoundBase(candidate -> collect(client, candidate), notes::add);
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
    return shared;
  }

  /** The members whose body was damaged in every copy, and is empty in the backup. */
  public IdSet lost() {
    return lostInState.and(members);
  }

  private BackedUpState collect(WinnowClient client, BackedUpState from) {
    try (ScratchGraph graph = new ScratchGraph()) {
      Object turn = new Object();
      BackedUpState.Found ids =
          from.read(
              items -> {
                synchronized (turn) {
                  items.forEach(item -> graph.add(item.id(), item.refs(), item.body().length));
                }
              });
      graph.index();
      walk(client, graph, from, ids.objects());
      lostInState.addAll(ids.lost());
      return from;
    }
  }

  private void walk(WinnowClient client, ScratchGraph graph, BackedUpState from, IdSet inBackup) {
    IdSet seen = IdSet.of(top);
    for (List<Long> level = List.of(top); !level.isEmpty(); ) {
      LongArrayList below = new LongArrayList();
      for (List<Long> some : Lists.partition(level, IDS_A_READ)) {
        var request = ReadRequest.newBuilder().addAllIds(some).build();
        for (StoredObject object : client.versions(request).getObjectsList()) {
          if (object.getState() == StoredObject.State.PRESENT) {
            shared++;
            continue;
          }
          requireIn(from, inBackup, object.getId());
          members.add(object.getId());
          graph.visit(
              object.getId(),
              ref -> {
                if (seen.add(ref)) {
                  below.add(ref);
                }
              });
        }
      }
      level = below;
    }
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
          "object %d has not been reclaimed. 'winnow relink' brings it back, with its own ids"
              .formatted(top.getId()));
    }
    if (top.getState() != StoredObject.State.RECLAIMED) {
      throw new TransferFailure("this database has never had an object " + top.getId());
    }
  }
}
