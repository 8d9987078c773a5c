package winnow.world;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.JudgeRecord.Pin;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.Write;

/**
 * Checks every verdict by brute force: it walks the whole graph after each commit. It reads only
 * the log, and shares nothing but the record types with the collector.
 */
public final class JudgeOracle {
  private final Consumer<String> onWrong;
  private final NavigableMap<Long, List<Write>> commits = new TreeMap<>();
  private final List<JudgeRecord.Piece> pieces = new ArrayList<>();
  private final List<Size> overflow = new ArrayList<>();
  private final Set<Pin> proven = new HashSet<>();
  private final IdSet reclaimed = new IdSet();

  // These are as of the last judged commit.
  private final Long2ObjectOpenHashMap<long[]> graph = new Long2ObjectOpenHashMap<>();
  private final Long2LongOpenHashMap trueMarks = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap loggedMarks = new Long2LongOpenHashMap();
  private final Map<Long, Size> sizes = new TreeMap<>();
  private LongSet reachable = LongSet.of();

  private Judged judged = Judged.NOTHING;
  private IdSet goneAtBuild = new IdSet();
  private boolean awaitsOldGarbage;
  private long base;
  private boolean excused;

  /**
   * @param onWrong is told what is wrong, and must throw
   */
  public JudgeOracle(Consumer<String> onWrong) {
    this.onWrong =
        wrong -> {
          if (!excused) {
            onWrong.accept(wrong);
          }
        };
  }

  public Judged judged() {
    return judged;
  }

  /** The last judged commit that orphaned the object, or 0 if it is reachable as of then. */
  public long markOf(long id) {
    return trueMarks.get(id);
  }

  /** By commit: every one that has orphaned anything since the index was built. */
  public Map<Long, Size> sizes() {
    return sizes;
  }

  /** Whether a piece that still counts takes the object's mark away. */
  public boolean isBeingRevived(long id) {
    return pieces.stream().anyMatch(piece -> piece.revived().contains(id));
  }

  /** For a test that has damaged the index, from which the judge cannot help reading. */
  public void excuseUntilRebuilt() {
    excused = true;
  }

  public void committed(long tid, List<Write> writes) {
    commits.put(tid, writes);
  }

  public void reclaimed(long id) {
    reclaimed.add(id);
  }

  /**
   * A new index is built at this marker. Its first verdicts mark all the garbage as of its base.
   */
  public void rebuild(long marker, long newBase) {
    base = newBase;
    excused = false;
    judged = Judged.builtAt(marker);
    awaitsOldGarbage = true;
    goneAtBuild = reclaimed.copy();
    List.of(graph, trueMarks, loggedMarks, sizes).forEach(Map::clear);
    pieces.clear();
    overflow.clear();
    proven.clear();
  }

  /** Some partitions are built at this marker. The marks stay, and no attempt goes on. */
  public void breakChain(long marker) {
    judged = judged.renamed(marker);
    pieces.clear();
  }

  /** Returns whether the record counts. */
  public boolean apply(JudgeRecord record) {
    switch (record) {
      case JudgeRecord.Piece piece when piece.orphans().commit() > judged.through() ->
          pieces.add(piece);
      case JudgeRecord.Verdict verdict when verdict.after() == judged.name() -> check(verdict);
      default -> {
        return false;
      }
    }
    return true;
  }

  private void check(JudgeRecord.Verdict verdict) {
    long through = verdict.result().through();
    require(through >= judged.through(), "a verdict goes back to " + through);
    pieces.removeIf(piece -> piece.attempt() != verdict.attempt());
    if (through > judged.through()) {
      // A pin must make no difference, so the truth is found without it.
      proven.addAll(verdict.result().pins());
      follow(verdict);
      List<Size> logged = awaitsOldGarbage ? withOverflow(verdict) : verdict.sizes();
      List<Size> expected = awaitsOldGarbage ? markOldGarbage(through, logged) : replay(through);
      expected.forEach(size -> sizes.put(size.commit(), size));
      require(logged.equals(expected), "the sizes are " + expected + ", not " + logged);
      for (long id : graph.keySet().toLongArray()) {
        if (trueMarks.get(id) != loggedMarks.get(id)) {
          onWrong.accept(
              "as of %d, the mark of %d is %d, not %d"
                  .formatted(through, id, trueMarks.get(id), loggedMarks.get(id)));
        }
      }
      require(
          verdict.result().reachable() == reachable.size(),
          "%d are reachable at %d, not %s".formatted(reachable.size(), through, verdict.result()));
    } else if (!verdict.sizes().isEmpty()) {
      markOverflow(verdict);
    }
    judged = verdict.result();
  }

  private void follow(JudgeRecord.Verdict verdict) {
    verdict.revived().forEach(loggedMarks::remove);
    verdict.orphans().forEach(this::mark);
    pieces.forEach(piece -> mark(piece.orphans()));
    pieces.forEach(piece -> piece.revived().forEach(loggedMarks::remove));
    pieces.clear();
  }

  private void mark(JudgeRecord.Orphans orphans) {
    orphans
        .ids()
        .forEach(
            id -> {
              long former = loggedMarks.put(id, orphans.commit());
              if (awaitsOldGarbage && former != 0 && former != orphans.commit()) {
                onWrong.accept("a build gives " + id + " to two commits");
              }
            });
  }

  /** Its marks are taken on trust until the verdict on the rest of the old garbage. */
  private void markOverflow(JudgeRecord.Verdict verdict) {
    require(awaitsOldGarbage, "a verdict that judges no commit has " + verdict.sizes());
    follow(verdict);
    trueMarks.putAll(loggedMarks);
    overflow.addAll(verdict.sizes());
  }

  private List<Size> withOverflow(JudgeRecord.Verdict verdict) {
    List<Size> all = new ArrayList<>(verdict.sizes());
    if (all.addAll(overflow)) {
      all.sort(Comparator.comparingLong(Size::commit));
    }
    return all;
  }

  /** Verdicts may give it to any commits through the base, with sizes that are not too small. */
  private List<Size> markOldGarbage(long through, List<Size> logged) {
    require(through == base, "the old garbage is not as of " + base);
    trueMarks.clear();
    awaitsOldGarbage = false;
    commits.headMap(base, true).values().forEach(this::write);
    reachable = reach();
    Map<Long, Long> counts = new TreeMap<>();
    for (long id : graph.keySet().toLongArray()) {
      if (!reachable.contains(id)) {
        long commit = Math.min(base, loggedMarks.getOrDefault(id, base));
        trueMarks.put(id, commit);
        counts.merge(commit, 1L, Long::sum);
      }
    }
    List<Size> expected = new ArrayList<>();
    counts.forEach(
        (commit, count) ->
            expected.add(
                logged.stream()
                    .filter(size -> size.commit() == commit && size.objects() >= count)
                    .findAny()
                    .orElse(new Size(commit, count, reachable.size() + count))));
    return expected;
  }

  private List<Size> replay(long through) {
    List<Size> found = new ArrayList<>();
    commits
        .subMap(judged.through(), false, through, true)
        .forEach(
            (tid, writes) -> {
              LongSet orphans = new LongOpenHashSet(reachable);
              long before = reachable.size();
              writes.stream().filter(Write::creates).forEach(write -> orphans.add(write.id()));
              write(writes);
              reachable = reach();
              orphans.removeAll(reachable);
              trueMarks.keySet().removeIf((long id) -> reachable.contains(id));
              orphans.forEach((long id) -> trueMarks.put(id, tid.longValue()));
              if (!orphans.isEmpty()) {
                found.add(new Size(tid, orphans.size(), before));
              }
              checkPins(tid);
            });
    return found;
  }

  private void checkPins(long tid) {
    proven.removeIf(pin -> pin.paste() < tid);
    for (Pin pin : proven) {
      require(reachable.contains(pin.id()), pin + " is not true of commit " + tid);
    }
  }

  private void write(List<Write> writes) {
    writes.stream()
        .filter(write -> !goneAtBuild.contains(write.id()))
        .forEach(write -> graph.put(write.id(), write.refs()));
  }

  private LongSet reach() {
    LongArrayList front = LongArrayList.of(Ids.ROOT);
    LongSet seen = new LongOpenHashSet(front);
    while (!front.isEmpty()) {
      for (long referent : graph.getOrDefault(front.popLong(), new long[0])) {
        if (graph.containsKey(referent) && seen.add(referent)) {
          front.add(referent);
        }
      }
    }
    return seen;
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      onWrong.accept(otherwise);
    }
  }
}
