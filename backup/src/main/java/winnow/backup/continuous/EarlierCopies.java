package winnow.backup.continuous;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import winnow.client.WinnowClient;
import winnow.model.IdLine;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Api;
import winnow.transfer.CopyMark;
import winnow.transfer.TransferFailure;
import winnow.v1.ExplainReply.Fate;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * Finds what an earlier {@link SubtreeRestore} made of a subtree's objects, wherever it is linked
 * now. That run's top was one of them, or stood above one.
 *
 * <p>Only one id in 17 million has the top's {@link CopyMark}, and a copy is newer than all that
 * the restored state has. So this asks the database for each newer id with the mark. Those are few,
 * unless ids have jumped at a restart. Then the backup's newest state says which of them exist.
 */
public final class EarlierCopies {
  /** A thousand calls. Ids jump about so far when a ledger restarts after two days. */
  public static final long MOST_IDS_ASKED = 10_000_000;

  /**
   * A run takes its ids before it creates them, so the backup may have higher ones and not them.
   */
  private static final long IDS_TAKEN_MEANWHILE = 1L << 35;

  private final WinnowClient client;

  private final IdSet ownCopies;

  public EarlierCopies(WinnowClient client) {
    this(client, new IdSet());
  }

  EarlierCopies(WinnowClient client, IdSet ownCopies) {
    this.client = client;
    this.ownCopies = ownCopies;
  }

  public void requireNone(StoredObject parent, Subtree subtree) {
    requireNoneUnder(parent, subtree);
    requireNoneReachable(subtree, MOST_IDS_ASKED);
  }

  /** Throws if the parent refers to a copy of a top. */
  public void requireNoneUnder(StoredObject parent, Subtree subtree) {
    long[] newer =
        parent.getRefsList().stream()
            .mapToLong(id -> id)
            .filter(id -> id > subtree.highestIdInState)
            .toArray();
    for (long top : subtree.tops) {
      OptionalLong copy = new CopyMark(top).findAmong(newer, this::areAllAbsent);
      if (copy.isPresent()) {
        throw found(parent.getId() + " already refers to", copy.getAsLong(), top);
      }
    }
  }

  /** Throws if the root may reach a copy of a member. An interrupted run's orphans do not count. */
  public void requireNoneReachable(Subtree subtree, long mostIdsAsked) {
    IdSet originals = subtree.withAncestors(client);
    BackedUpState state = subtree.state;
    long founded = client.status().getFounded();
    long firstOwnId = founded == state.catalog().founded() ? 0 : IdLine.leastAfterRestore(founded);
    long end = client.allocate(1);
    long askable = Math.ceilDiv(mostIdsAsked, originals.size()) * CopyMark.PERIOD;
    long lowestAskable = end - askable;

    long from = subtree.highestIdInState;
    IdSet backedUp = new IdSet();
    if (from < lowestAskable) {
      backedUp =
          BackedUpState.of(state.files(), state.catalog(), OptionalLong.empty())
              .fromASoundBase(newest -> idsAbove(subtree.highestIdInState, newest), _ -> {});
      if (Math.max(backedUp.last(), firstOwnId) < lowestAskable) {
        throw new TransferFailure(
            "ids have jumped too far since this backup's end to tell whether an earlier run has"
                + " restored these objects, so nothing was linked. Bring the backup up to date"
                + " with 'winnow backup --once', or add --again");
      }
      from = Longs.max(from, backedUp.last() - Math.min(askable, IDS_TAKEN_MEANWHILE), firstOwnId);
    }
    ListMultimap<Long, Long> suspects = ArrayListMultimap.create();
    for (long original : originals.toArray()) {
      CopyMark mark = new CopyMark(original);
      LongStream.concat(mark.markedIn(backedUp), mark.markedBetween(from, end))
          .filter(id -> id > subtree.highestIdInState && !ownCopies.contains(id))
          .forEach(
              id -> {
                suspects.put(id, original);
                if (suspects.size() == Api.MAX_READ_IDS) {
                  requireNoneAmong(suspects, subtree.members);
                  suspects.clear();
                }
              });
    }
    requireNoneAmong(suspects, subtree.members);
  }

  /** All higher ids that the state has, and their neighbours. The highest of all is exact. */
  private static IdSet idsAbove(long lowest, BackedUpState state) {
    IdSet blocks = new IdSet();
    state.readHistory(
        part -> {
          synchronized (blocks) {
            blocks.addAll(part.held());
          }
          return false;
        },
        version -> {
          synchronized (blocks) {
            blocks.add(Ids.block(version.id()));
          }
        });
    long end = state.highestId() + 1;
    IdSet ids = new IdSet();
    blocks.forEach(
        block -> {
          long first = block << Ids.BLOCK_BITS;
          if (lowest < Ids.nextBlock(first) && first < end) {
            ids.addRun(first, (int) (Math.min(end, Ids.nextBlock(first)) - first));
          }
        });
    return ids;
  }

  /** Each id is given with the originals whose mark it has. */
  private void requireNoneAmong(ListMultimap<Long, Long> suspects, IdSet members) {
    List<Long> present = thoseThatAre(StoredObject.State.PRESENT, List.copyOf(suspects.keySet()));
    // One call rules out nearly all that have a mark by chance.
    for (long next :
        thoseThatAre(StoredObject.State.ABSENT, present.stream().map(id -> id + 1).toList())) {
      long id = next - 1;
      for (long original : suspects.get(id)) {
        if (new CopyMark(original).findAmong(new long[] {id}, this::areAllAbsent).isPresent()
            && mayBeReachable(id)) {
          throw members.contains(original)
              ? found("the database already has", id, original)
              : foundAbove(id, original);
        }
      }
    }
  }

  private boolean mayBeReachable(long id) {
    Fate fate = client.explain(id).getFate();
    return fate == Fate.REACHABLE || fate == Fate.UNDECIDED;
  }

  private boolean areAllAbsent(long[] ids) {
    return thoseThatAre(StoredObject.State.ABSENT, Longs.asList(ids)).size() == ids.length;
  }

  private List<Long> thoseThatAre(StoredObject.State state, List<Long> ids) {
    return Lists.partition(ids, Api.MAX_READ_IDS).stream()
        .map(some -> client.versions(ReadRequest.newBuilder().addAllIds(some).build()))
        .flatMap(reply -> reply.getObjectsList().stream())
        .filter(object -> object.getState() == state)
        .map(StoredObject::getId)
        .toList();
  }

  private static TransferFailure foundAbove(long copy, long ancestor) {
    return new TransferFailure(
        ("the database already has %d, an earlier run's copy of %d, which once led to these objects."
                + " It is not known whether that copy has them, so nothing more was linked. Look"
                + " below %d, and add --again if they are not there")
            .formatted(copy, ancestor, copy));
  }

  private static TransferFailure found(String where, long copy, long oldTop) {
    return new TransferFailure(
        ("%s %d, whose id marks it as an earlier run's copy of %d, so nothing more was linked. If"
                + " you want another copy, add --again")
            .formatted(where, copy, oldTop));
  }
}
