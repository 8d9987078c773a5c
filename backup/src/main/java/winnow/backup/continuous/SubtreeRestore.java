package winnow.backup.continuous;

import com.google.common.base.Joiner;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import winnow.backup.folder.Summary;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.ledger.CommitMemory;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.store.BulkCalls;
import winnow.transfer.CopyMark;
import winnow.transfer.TransferFailure;
import winnow.v1.AddHoldRequest;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.StatusReply;
import winnow.v1.Write;

/**
 * Commits a {@link Subtree} under new ids, in ordinary commits of any number.
 *
 * <p>All its objects are first created empty, so that cycles may span commits, and then written.
 * The last commit links the tops, so applications see all or nothing. A short hold keeps the
 * objects until then. If this is interrupted, the hold lapses and they go like any orphans.
 *
 * <p>Each new top's id has a {@link CopyMark}, so a later run can find the copy.
 */
public final class SubtreeRestore {
  /** So many empty objects fit every node's memory. */
  private static final int WRITES_A_COMMIT = 5_000;

  private static final Duration HOLD = Duration.ofSeconds(30);

  private final WinnowClient client;
  private final Subtree subtree;
  private final long[] oldIds;

  // For each commit that created objects, in the order of the old ids.
  private final LongArrayList firstIds = new LongArrayList();
  private final LongArrayList versions = new LongArrayList();

  private final CommitRequest.Builder unsent = CommitRequest.newBuilder();
  private long unsentBytes;

  /** By old id, in the order in which they were given. */
  private final Map<Long, Long> newTops = new LinkedHashMap<>();

  public SubtreeRestore(WinnowClient client, Subtree subtree) {
    this.client = client;
    this.subtree = subtree;
    oldIds = subtree.members.toArray();
  }

  /**
   * Returns the TID at which the parent refers to the new tops.
   *
   * @param again whether the parent may have a copy already
   * @param onceNumbered is run when the new ids are known, and before anything is linked
   */
  public long linkUnder(long parent, boolean again, Runnable onceNumbered) {
    StatusReply now = client.status();
    long from = now.getTid();
    AddHoldRequest hold =
        AddHoldRequest.newBuilder()
            .setName("restore-%d-%d".formatted(subtree.tops[0], from))
            .setFrom(from)
            .setHistory(now.getHistory())
            .setLifetimeMs(HOLD.toMillis())
            .build();
    client.operator().addHold(hold);
    OptionalLong tid;
    LinkingTurn turn;
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      long everyMs = HOLD.toMillis() / 5;
      var _ =
          timer.scheduleWithFixedDelay(() -> renew(hold), everyMs, everyMs, TimeUnit.MILLISECONDS);
      createEmpty();
      onceNumbered.run();
      subtree.state.readBlocksAgain(
          Summary.blocksOf(subtree.members), subtree.lostInState, this::write);
      send();
      turn = new LinkingTurn(client, hold, newId(subtree.tops[0]));
      turn.takeAndCheck(again ? () -> {} : () -> requireNoOtherCopy(parent));
      tid = tryToLink(parent, again, turn);
    }
    if (tid.isEmpty()) {
      throw new TransferFailure(
          ("the copy is whole but NOT LINKED, because others keep rewriting %d. The hold %s keeps it"
                  + " for %d minutes: run 'winnow relink %s --under %d'. With --map, then run this"
                  + " command again, which only renames the map")
              .formatted(
                  parent,
                  turn.holdName(),
                  LinkingTurn.LIFETIME.toMinutes(),
                  Joiner.on(' ').join(newTops.values()),
                  parent));
    }
    turn.end();
    LinkingTurn.release(client, hold.getName());
    return tid.getAsLong();
  }

  private void requireNoOtherCopy(long parent) {
    new EarlierCopies(client, IdSet.of(Longs.toArray(newTops.values())))
        .requireNone(client.read(parent), subtree);
  }

  /** The gateway checks and links at once, so of two runs only one links, however late it is. */
  private OptionalLong tryToLink(long parent, boolean again, LinkingTurn turn) {
    try {
      return OptionalLong.of(
          again
              ? client.operator().relink(List.copyOf(newTops.values()), parent)
              : client.operator().linkOnlyCopies(newTops, parent));
    } catch (WinnowException e) {
      if (e.error() == Failure.Error.CONFLICT) {
        // A busy parent overtakes that check, and the turn keeps other runs out as well.
        return again ? OptionalLong.empty() : tryToLink(parent, true, turn);
      }
      // The gateway cannot know that an id with the mark is older than any copy.
      if (e.error() == Failure.Error.INVALID
          && !again
          && e.ids().stream().anyMatch(id -> id <= subtree.highestIdInState)) {
        return tryToLink(parent, true, turn);
      }
      if (e.error() != Failure.Error.UNAVAILABLE) {
        turn.end();
      }
      throw e;
    }
  }

  public LongStream oldIds() {
    return LongStream.of(oldIds);
  }

  /** An object that the database still has keeps its id. */
  public long newId(long old) {
    Long top = newTops.get(old);
    if (top != null) {
      return top;
    }
    int index = Arrays.binarySearch(oldIds, old);
    return index < 0 ? old : firstIds.getLong(index / WRITES_A_COMMIT) + index % WRITES_A_COMMIT;
  }

  private void renew(AddHoldRequest hold) {
    try {
      client.operator().addHold(hold);
    } catch (WinnowException e) {
      // If it lapses and an object goes, a commit is refused and nothing is linked.
    }
  }

  private void createEmpty() {
    for (long top : subtree.tops) {
      newTops.put(top, new CopyMark(top).newId(count -> client.allocate((int) count)));
    }
    for (int done = 0; done < oldIds.length; done += WRITES_A_COMMIT) {
      int count = Math.min(WRITES_A_COMMIT, oldIds.length - done);
      firstIds.add(client.allocate(count));
      CommitRequest.Builder commit = CommitRequest.newBuilder();
      Arrays.stream(oldIds, done, done + count)
          .forEach(old -> commit.addWritesBuilder().setId(newId(old)));
      versions.add(client.commit(commit.build()));
    }
  }

  private synchronized void write(List<BulkCalls.Item> items) {
    for (BulkCalls.Item item : items) {
      int index = Arrays.binarySearch(oldIds, item.id());
      if (index >= 0) {
        if (!CommitMemory.fitsEveryNode(unsentBytes + item.bytes(), unsent.getWritesCount() + 1)) {
          send();
        }
        Write.Builder write =
            unsent
                .addWritesBuilder()
                .setId(newId(item.id()))
                .setVersion(versions.getLong(index / WRITES_A_COMMIT))
                .setData(ByteString.copyFrom(item.body()));
        LongStream.of(item.refs())
            .filter(ref -> !subtree.leftOut.contains(ref))
            .map(this::newId)
            .forEach(write::addRefs);
        unsentBytes += item.bytes();
      }
    }
  }

  private synchronized void send() {
    if (unsent.getWritesCount() > 0) {
      try {
        client.commit(unsent.build());
      } catch (WinnowException e) {
        if (e.error() != Failure.Error.TOO_LARGE || unsent.getWritesCount() > 1) {
          throw e;
        }
        growByEdits(unsent.getWrites(0));
      }
      unsent.clear();
      unsentBytes = 0;
    }
  }

  /**
   * An object that no commit can hold was grown by edits, and so is its copy. An edit never repeats
   * a reference, so the list up to its last repeat once fitted into a commit with the body.
   */
  private void growByEdits(Write whole) {
    List<Long> refs = whole.getRefsList();
    IdSet seen = new IdSet();
    int done = 0;
    for (int i = 0; i < refs.size(); i++) {
      if (!seen.add(whole.getRefs(i))) {
        done = i + 1;
      }
    }
    Write.Builder start = whole.toBuilder().clearRefs().addAllRefs(refs.subList(0, done));
    client.commit(CommitRequest.newBuilder().addWrites(start).build());
    int atOnce = Math.max(1, (int) (Api.MAX_COMMIT_BYTES - whole.getData().size()) / Long.BYTES);
    while (done < refs.size()) {
      List<Long> more = refs.subList(done, Math.min(refs.size(), done + atOnce));
      CommitRequest.Builder commit = CommitRequest.newBuilder();
      commit.addEditsBuilder().setId(whole.getId()).addAllAdd(more);
      try {
        client.commit(commit.build());
        done += more.size();
      } catch (WinnowException e) {
        if (e.error() != Failure.Error.TOO_LARGE || more.size() == 1) {
          throw e;
        }
        // Nodes with little memory take less than the limit.
        atOnce = more.size() / 2;
      }
    }
  }
}
