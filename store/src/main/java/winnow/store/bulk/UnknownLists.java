package winnow.store.bulk;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.Metering;
import winnow.store.objects.Header;
import winnow.store.objects.OldList.Change;
import winnow.store.objects.OldVersions;

/**
 * The objects that the log edited while this copy was being filled, before their lists had come.
 *
 * <p>The copy must not hold the log up, so it applies such an edit to an empty list, and notes the
 * id in a row. All its versions and bodies are then right, and only their references are wrong.
 * Those are fetched last, before the copy answers anybody.
 */
public final class UnknownLists {
  /** The most that a peer's answer takes, beyond its usual size. */
  private static final long WIDEST_BYTES = (long) Long.BYTES * Api.MAX_REFS;

  private record Edit(long tid, Change change) {}

  /** Takes a peer's answer about one version. */
  private interface Mender {
    void take(long id, long replacedAt, ListSource.Found found);
  }

  private final Replica replica;
  private final Contents contents;
  private final int idsAtOnce;

  /** The ids whose newest list is being fetched, with the edits that were applied meanwhile. */
  private final Map<Long, List<Edit>> asked = new HashMap<>();

  public UnknownLists(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    idsAtOnce = contents.tuning().purging().versionsAnItem();
  }

  /** Sees each write of the log before it is applied. */
  public void before(long tid, Write write) {
    if (write.isEdit() && contents.lacksListOf(write.id())) {
      if (replica.filling().isEmpty()) {
        throw new Damaged("object " + write.id() + " is edited, and its header is missing");
      }
      replica.rows().put(key(write.id()), new byte[0]);
    }
    List<Edit> since = asked.isEmpty() ? null : asked.get(write.id());
    if (since != null && write.isEdit()) {
      since.add(new Edit(tid, Change.of(write)));
    } else if (since != null) {
      asked.remove(write.id());
    }
  }

  /**
   * In a fiber, once the copy has every object, so that no more lists can become unknown.
   *
   * @param peers returns an answer only once this copy is as far in the log as its sender was
   */
  void mendAll(Replica.Filling filling, Function<ListSource.GetLists, ListSource.Lists> peers) {
    for (long[] ids = listFrom(0); ids.length > 0; ids = listFrom(ids[ids.length - 1])) {
      Arrays.stream(ids).forEach(id -> asked.put(id, new ArrayList<>()));
      long[] newest = new long[ids.length];
      Arrays.fill(newest, ListSource.NEWEST);
      fetch(filling, peers, ids, newest, (id, _, found) -> mendNewest(id, found));
      mendOld(filling, peers, ids);
      Arrays.stream(ids).forEach(id -> replica.rows().delete(key(id)));
    }
  }

  /** A whole write may have put the list right meanwhile, or the object may be reclaimed. */
  private void mendNewest(long id, ListSource.Found found) {
    List<Edit> edits = asked.remove(id);
    Header newest = contents.headers().get(id);
    if (edits != null && newest != null && found.version() != 0) {
      List<Change> later =
          edits.stream().filter(edit -> edit.tid() > found.version()).map(Edit::change).toList();
      contents.edits().mend(newest, Change.applyAll(found.refs().own(), later));
    }
  }

  /** The newest lists are right, and so is every version that is replaced from now on. */
  private void mendOld(
      Replica.Filling filling, Function<ListSource.GetLists, ListSource.Lists> peers, long[] ids) {
    OldVersions old = contents.oldVersions();
    Mender mender =
        (id, replacedAt, found) -> {
          if (found.version() == 0) {
            old.forget(id, replacedAt);
          } else {
            old.mend(id, replacedAt, found.refs());
          }
        };
    long through = replica.position();
    long after = filling.start();
    for (int next = 0; next < ids.length; ) {
      LongArrayList owners = new LongArrayList();
      LongArrayList tids = new LongArrayList();
      while (next < ids.length && tids.size() < idsAtOnce) {
        for (long tid : old.replacements(ids[next], after, through, idsAtOnce - tids.size())) {
          owners.add(ids[next]);
          tids.add(tid);
          after = tid;
        }
        if (tids.size() < idsAtOnce) {
          next++;
          after = filling.start();
        }
      }
      fetch(filling, peers, owners.toLongArray(), tids.toLongArray(), mender);
    }
  }

  private void fetch(
      Replica.Filling filling,
      Function<ListSource.GetLists, ListSource.Lists> peers,
      long[] ids,
      long[] tids,
      Mender mender) {
    long bytes = Metering.COPIES * (WIDEST_BYTES + contents.tuning().reading().streamBytes());
    for (int done = 0; done < ids.length; ) {
      filling.awaitRoom();
      var request =
          new ListSource.GetLists(
              replica.partition(),
              replica.position(),
              Arrays.copyOfRange(ids, done, ids.length),
              Arrays.copyOfRange(tids, done, ids.length));
      try {
        List<ListSource.Found> found =
            replica.withMemory(MemoryUse.BACKGROUND, bytes, () -> peers.apply(request).found());
        for (ListSource.Found one : found) {
          mender.take(ids[done], tids[done], one);
          filling.took(Write.bytes(one.refs().own(), 0));
          done++;
        }
      } catch (Unavailable e) {
        replica.loop().sleep(ReplicaBackfill.RETRY_MS);
      }
    }
  }

  private long[] listFrom(long id) {
    LongArrayList ids = new LongArrayList();
    try (KeyValueReader.Scan scan = replica.rows().scan(key(id), Keys.after(Kinds.UNKNOWN_LISTS))) {
      while (ids.size() < idsAtOnce && scan.next()) {
        ids.add(Keys.number(scan.key(), 0));
      }
    }
    return ids.toLongArray();
  }

  private static byte[] key(long id) {
    return Keys.of(Kinds.UNKNOWN_LISTS, id);
  }
}
