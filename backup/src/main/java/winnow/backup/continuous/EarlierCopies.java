package winnow.backup.continuous;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import winnow.client.WinnowClient;
import winnow.model.IdLine;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.transfer.CopyMark;
import winnow.transfer.TransferFailure;
import winnow.v1.ExplainReply.Fate;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * Finds what an earlier {@link SubtreeRestore} made of a top, wherever it is linked now.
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

  public EarlierCopies(WinnowClient client) {
    this.client = client;
  }

  /** Throws if the parent refers to a copy of the old top. */
  public void requireNoneUnder(StoredObject parent, long oldTop) {
    OptionalLong copy =
        new CopyMark(oldTop).findAmong(Longs.toArray(parent.getRefsList()), this::areAllAbsent);
    if (copy.isPresent()) {
      throw found(parent.getId() + " already refers to", copy.getAsLong(), oldTop);
    }
  }

  /** Throws if the root may reach a copy of any top. An interrupted run's orphans do not count. */
  public void requireNoneReachable(Subtree subtree, long mostIdsAsked) {
    BackedUpState state = subtree.state;
    long founded = client.status().getFounded();
    long firstOwnId = founded == state.catalog().founded() ? 0 : IdLine.leastAfterRestore(founded);
    long end = client.allocate(1);
    long lowestAskable = end - mostIdsAsked / subtree.tops.length * CopyMark.PERIOD;

    long from = subtree.highestIdInState;
    IdSet backedUp = new IdSet();
    if (from < lowestAskable) {
      backedUp =
          BackedUpState.of(state.folder(), state.catalog(), OptionalLong.empty())
              .fromASoundBase(newest -> newest.read(_ -> {}).objects(), _ -> {});
      if (Math.max(backedUp.last(), firstOwnId) < lowestAskable) {
        throw new TransferFailure(
            "ids have jumped too far since this backup's end to tell whether an earlier run has"
                + " restored these objects, so nothing was linked. Bring the backup up to date"
                + " with 'winnow backup --once', or add --again");
      }
      from = Longs.max(from, backedUp.last() - IDS_TAKEN_MEANWHILE, firstOwnId);
    }
    for (long top : subtree.tops) {
      CopyMark mark = new CopyMark(top);
      LongStream marked = LongStream.concat(mark.markedIn(backedUp), mark.markedBetween(from, end));
      Iterators.partition(marked.iterator(), Api.MAX_READ_IDS)
          .forEachRemaining(ids -> requireNoneAmong(ids, top));
    }
  }

  private void requireNoneAmong(List<Long> ids, long oldTop) {
    for (StoredObject object : versions(ids)) {
      long id = object.getId();
      if (object.getState() == StoredObject.State.PRESENT
          && new CopyMark(oldTop).findAmong(new long[] {id}, this::areAllAbsent).isPresent()
          && mayBeReachable(id)) {
        throw found("the database already has", id, oldTop);
      }
    }
  }

  private boolean mayBeReachable(long id) {
    Fate fate = client.explain(id).getFate();
    return fate == Fate.REACHABLE || fate == Fate.UNDECIDED;
  }

  private boolean areAllAbsent(long[] ids) {
    return versions(Longs.asList(ids)).stream()
        .allMatch(object -> object.getState() == StoredObject.State.ABSENT);
  }

  private List<StoredObject> versions(List<Long> ids) {
    return client.versions(ReadRequest.newBuilder().addAllIds(ids).build()).getObjectsList();
  }

  private static TransferFailure found(String where, long copy, long oldTop) {
    return new TransferFailure(
        ("%s %d, whose id marks it as an earlier run's copy of %d, so nothing more was linked. If"
                + " you want another copy, add --again")
            .formatted(where, copy, oldTop));
  }
}
