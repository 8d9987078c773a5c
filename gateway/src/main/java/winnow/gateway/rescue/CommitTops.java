package winnow.gateway.rescue;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.UndoCalls;

/**
 * The objects to link so that a commit's orphans are reachable again.
 *
 * <p>The tops that the judge noted are not always enough. One may have been reclaimed while an
 * object below it was kept, or a later commit may have dropped something inside the detached tree.
 * So a small detach is read, and gets the tops that it has now. A large one gets its noted tops,
 * and whatever still has the commit's mark after that is looked at again.
 *
 * @param ids none if no orphan is left
 * @param reachAll whether they are known to reach every orphan
 * @param standIn see {@link UndoCalls.Orphans}
 */
public record CommitTops(long[] ids, boolean reachAll, long standIn) {
  private static final int MOST_READ = Api.MAX_READ_IDS;

  /** In a fiber. It needs the verdicts through the TID {@code judged}. */
  public static CommitTops find(RescueReads reads, long commit, long judged) {
    IdSet orphans = new IdSet();
    IdSet noted = new IdSet();
    long count = 0;
    List<UndoCalls.Orphans> shares =
        reads.database().evidence().orphansOf(commit, judged, MOST_READ);
    long standIn = standInAmong(shares);
    for (UndoCalls.Orphans share : shares) {
      orphans.addAll(share.ids());
      noted.addAll(share.tops());
      count += share.count();
    }
    if (count > MOST_READ && !noted.isEmpty()) {
      return new CommitTops(noted.take(Api.MAX_WRITES).toArray(), false, standIn);
    }
    IdSet some = orphans.take(MOST_READ);
    try {
      return new CommitTops(
          topsOf(referencesOf(reads, some), some, noted), count <= MOST_READ, standIn);
    } catch (Refusal refusal) {
      if (refusal.code() != Refusal.Code.TOO_LARGE || reads.mayPassWithMore(refusal)) {
        throw refusal;
      }
      return new CommitTops((noted.isEmpty() ? some : noted).toArray(), false, standIn);
    }
  }

  static long standInAmong(List<UndoCalls.Orphans> shares) {
    return shares.stream().mapToLong(UndoCalls.Orphans::standIn).max().orElse(0);
  }

  public static String describeStandIn(long commit, long standIn) {
    return "The index has been rebuilt since commit %d, and cannot tell which commits detached the orphans that preview lists under %d. A relink of that TID keeps them all."
        .formatted(commit, standIn);
  }

  /** Those that have been reclaimed meanwhile are left out. */
  private static Map<Long, long[]> referencesOf(RescueReads reads, IdSet ids) {
    List<Api.Check> objects =
        reads
            .versions(ids.toArray())
            .filter(it -> it.state() == StoreCalls.State.PRESENT)
            .map(it -> new Api.Check(it.id(), it.version()))
            .toList();
    List<long[]> lists =
        reads
            .database()
            .evidence()
            .referencesOf(
                objects,
                reads.maxBytes() / Long.BYTES,
                () -> new Refusal(Refusal.Code.TOO_LARGE, "the orphans have too many references"));
    Map<Long, long[]> references = new HashMap<>();
    for (int i = 0; i < objects.size(); i++) {
      references.put(objects.get(i).id(), lists.get(i));
    }
    return references;
  }

  /**
   * A first pass starts from each object that nothing before it has reached. Only a later start can
   * reach an earlier one, so a second pass from the last start back keeps just those that it needs.
   */
  private static long[] topsOf(Map<Long, long[]> references, IdSet ids, IdSet noted) {
    List<Long> starts =
        startsAmong(Longs.asList(Longs.concat(noted.toArray(), ids.toArray())), references);
    return startsAmong(starts.reversed(), references).stream()
        .mapToLong(id -> id)
        .sorted()
        .toArray();
  }

  private static List<Long> startsAmong(List<Long> candidates, Map<Long, long[]> references) {
    List<Long> starts = new ArrayList<>();
    IdSet reached = new IdSet();
    ArrayDeque<Long> unread = new ArrayDeque<>();
    for (long candidate : candidates) {
      if (references.containsKey(candidate) && reached.add(candidate)) {
        starts.add(candidate);
        unread.add(candidate);
      }
      while (!unread.isEmpty()) {
        Arrays.stream(references.getOrDefault(unread.remove(), new long[0]))
            .filter(id -> references.containsKey(id) && reached.add(id))
            .forEach(unread::add);
      }
    }
    return starts;
  }
}
