package winnow.testkit.chaos.check;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Sums;

/**
 * Compares an export, or what a backup restored, with the graph at its TID, less what it calls
 * reclaimed.
 */
record ExportCheck(History history, ReadCheck reads, Verdict verdict) {
  /** {@code since} is the time by which it must know every commit, and all that was reclaimed. */
  private record Claim(Promise promise, String noun, Entry.Export state, long since) {}

  void export(Entry.Export export) {
    check(new Claim(Promise.EXPORT_IS_A_SNAPSHOT, "export", export, export.sent()));
  }

  void restored(Entry.Restored restored) {
    Entry.Export state = restored.state();
    long since = restored.newest() ? state.sent() : history.timeline.earliestAt(state.tid());
    check(new Claim(Promise.BACKUP_RESTORES, "restore", state, since));
  }

  private void check(Claim claim) {
    Entry.Export export = claim.state();
    var reclaimed = new Roaring64NavigableMap();
    LongList runs = export.reclaimed();
    for (int i = 0; i < runs.size(); i += 2) {
      reclaimed.addRange(runs.getLong(i), runs.getLong(i) + runs.getLong(i + 1));
    }
    var sums = new Sums();
    long objects = 0;
    long gone = 0;
    long highest = 0;
    long dangling = 0;
    long revived = 0;
    for (Life life : history.lives()) {
      Life.Version version = life.at(export.tid());
      if (version == null) {
        break;
      }
      highest = Math.max(highest, life.id);
      if (reclaimed.contains(life.id)) {
        gone++;
        reads.seenReclaimed(life, export.received());
      } else {
        objects++;
        sums.add(life.id, version.refs(), version.digest());
        dangling += LongStream.of(version.refs()).filter(reclaimed::contains).count();
        revived += life.firstSeenReclaimed < claim.since() ? 1 : 0;
      }
    }
    require(
        claim,
        history.timeline.latestAfter(export.tid()) >= claim.since(),
        "lacks a commit that was answered before it began");
    require(
        claim,
        sums.pairs().equals(export.sums()),
        "differs from the graph from id " + firstDifference(sums.pairs(), export.sums()));
    require(
        claim,
        objects == export.objects(),
        "declares %d objects, not %d".formatted(export.objects(), objects));
    require(claim, gone == reclaimed.getLongCardinality(), "calls uncreated ids reclaimed");
    require(claim, highest < export.nextId(), "would hand out id " + highest + " again");
    require(claim, dangling == 0, "has " + dangling + " references to reclaimed ids");
    require(claim, revived == 0, "has " + revived + " objects that were reclaimed before it began");
    verdict.figure(
        "%s from %s to %s: %,d objects, and %,d reclaimed ids"
            .formatted(
                claim.noun(),
                Verdict.time(export.sent()),
                Verdict.time(export.received()),
                objects,
                gone));
  }

  private void require(Claim claim, boolean kept, String flaw) {
    verdict.test(
        claim.promise(),
        kept,
        () ->
            "the %s of TID %d, begun at %s, %s"
                .formatted(
                    claim.noun(), claim.state().tid(), Verdict.time(claim.state().sent()), flaw));
  }

  private static long firstDifference(LongList expected, LongList found) {
    return IntStream.range(0, expected.size())
        .filter(i -> i >= found.size() || expected.getLong(i) != found.getLong(i))
        .mapToLong(i -> expected.getLong(i / 2 * 2))
        .findFirst()
        .orElse(-1);
  }
}
