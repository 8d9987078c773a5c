package winnow.gateway;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.Request;
import winnow.model.message.UndoCalls;
import winnow.model.message.UndoCalls.Earlier;
import winnow.model.message.UndoCalls.Finding;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/**
 * Finds what earlier commits did. The ledger has the ids, and the stores have the versions. The
 * index is never asked.
 */
final class PastCommits {
  private static final int IDS_A_CALL = 1_000;

  /** An undo is one plain commit, which leaves out only what this one created. */
  private static final int MOST_WRITES_UNDONE = 2 * Api.MAX_WRITES;

  private final Loop loop;
  private final Cluster cluster;
  private final NewestPosition newestPosition;

  PastCommits(Loop loop, Cluster cluster, NewestPosition newestPosition) {
    this.loop = loop;
    this.cluster = cluster;
    this.newestPosition = newestPosition;
  }

  /** In a fiber. See {@link RescueEvidence#replacedBy}. */
  List<Earlier> replacedBy(long tid, boolean whole, Map<Long, Long> alike, long maxBytes) {
    try {
      return inTheStores(tid, whole, alike, maxBytes);
    } catch (Refusal refusal) {
      if (refusal.code() != Refusal.Code.SNAPSHOT_TOO_OLD) {
        throw refusal;
      }
      UndoCalls.Dropped noted =
          cluster.askLedger(new UndoCalls.GetDropped(tid, whole ? 0 : maxBytes));
      if (!noted.known()) {
        throw refusal;
      }
      if (whole) {
        throw new Refusal(
                Refusal.Code.SNAPSHOT_TOO_OLD,
                "TID "
                    + tid
                    + " has left the grace window, and the bodies that it replaced are no longer kept")
            .advising(
                "If preview still lists its orphans, pause reclaiming. --links-only can then put them back, unless bodies hold ids");
      }
      if (noted.parents().isEmpty()) {
        throw tooLarge(tid, false);
      }
      return noted.parents();
    }
  }

  private List<Earlier> inTheStores(long tid, boolean whole, Map<Long, Long> alike, long maxBytes) {
    long need = newestPosition.ask().position();
    long[] ids = written(tid, need).ids();
    if (ids.length > MOST_WRITES_UNDONE) {
      throw new Refusal(
          Refusal.Code.TOO_LARGE,
          "commit %d wrote %d objects, and an undo looks at no more than %d. Pause reclaiming, and link what it detached again, or restore a backup"
              .formatted(tid, ids.length, MOST_WRITES_UNDONE));
    }
    int partitions = cluster.topology().partitions();
    Allowance bytes =
        new Allowance(maxBytes, Math.clamp(ids.length, 1, partitions), () -> tooLarge(tid, whole));
    Scatter.Question<Earlier> question =
        (partition, own, _) ->
            bytes.fetch(
                most ->
                    cluster
                        .askCopy(
                            Role.STORE,
                            behind(
                                alike,
                                new UndoCalls.GetReplaced(partition, need, tid, own, whole, most)))
                        .versions(),
                answer ->
                    answer.isEmpty()
                        ? Allowance.EXCEEDED
                        : answer.stream().mapToLong(Earlier::bytes).sum());
    List<Earlier> versions =
        Scatter.ask(loop, partitions, ids, Scatter.inPieces(question, IDS_A_CALL));
    if (idsWith(Finding.EXPIRED, versions).length > 0) {
      UndoCalls.Written now = written(tid, newestPosition.ask().position());
      // If the window ended during the call, the ledger now leaves out what the commit created.
      if (now.ids().length < ids.length) {
        throw new Refusal(
            Refusal.Code.UNAVAILABLE, "the commit's window ended during the call; try again");
      }
      if (!now.lacksNoVersion()) {
        throw expired(tid);
      }
    }
    return versions.stream()
        .filter(it -> it.finding() == Finding.FOUND || it.finding() == Finding.WRITTEN_SINCE)
        .toList();
  }

  private static Request<UndoCalls.Replaced> behind(
      Map<Long, Long> alike, UndoCalls.GetReplaced request) {
    return alike.isEmpty()
        ? request
        : new LaterWorkCalls.GetReplacedBehind(
            request,
            Arrays.stream(request.ids())
                .map(id -> alike.getOrDefault(id, request.tid()))
                .toArray());
  }

  /** In a fiber. See {@link RescueEvidence#compare}. */
  List<LaterWorkCalls.Likeness> compare(long tid, long[] ids, boolean bodiesHoldIds) {
    long need = newestPosition.ask().position();
    Scatter.Question<LaterWorkCalls.Likeness> question =
        (partition, own, _) ->
            cluster
                .askCopy(
                    Role.STORE,
                    new LaterWorkCalls.Compare(partition, need, tid, own, bodiesHoldIds))
                .objects();
    return Scatter.ask(
        loop, cluster.topology().partitions(), ids, Scatter.inPieces(question, IDS_A_CALL));
  }

  private UndoCalls.Written written(long tid, long need) {
    if (tid >= 1 && tid <= need) {
      UndoCalls.Written written = cluster.askLedger(new UndoCalls.GetWritten(need, tid));
      if (written.expired()) {
        throw expired(tid);
      }
      if (written.found()) {
        return written;
      }
    }
    throw new Refusal(Refusal.Code.INVALID, "this database has no commit with the TID " + tid);
  }

  private static long[] idsWith(Finding finding, List<Earlier> versions) {
    return versions.stream()
        .filter(it -> it.finding() == finding)
        .mapToLong(Earlier::id)
        .sorted()
        .toArray();
  }

  private static Refusal expired(long tid) {
    return new Refusal(
        Refusal.Code.SNAPSHOT_TOO_OLD,
        "TID "
            + tid
            + " has left the grace window, and no pause or question has kept what it replaced. Its orphans can be relinked until they are reclaimed, and a backup has the rest");
  }

  private static Refusal tooLarge(long tid, boolean whole) {
    return new Refusal(
        Refusal.Code.TOO_LARGE,
        "what commit %d replaced is over the %d MiB that one commit may have%s"
            .formatted(
                tid, Api.MAX_COMMIT_BYTES >> 20, whole ? "; undoing only its links may fit" : ""));
  }
}
