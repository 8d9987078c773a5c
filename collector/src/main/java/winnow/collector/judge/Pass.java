package winnow.collector.judge;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;

/**
 * Judges the next small commits all at once, for one verdict. It works out the TIDs at which each
 * object was unreachable, by {@link Doubt} and then {@link Rescue}. Each such gap counts for the
 * commit at which it begins, and one that lasts to the end gives the mark.
 *
 * <p>So commits that depend on each other still share their rounds of reading, and an object that
 * they move about is ranked only once. The {@link Budget} decides where the pass ends.
 */
final class Pass {
  private final RowSource source;
  private final Judged before;
  private final Agenda agenda;
  private final Budget budget;
  private final Cells cells;
  private final Doubt doubt;
  private final Rescue rescue;

  /** The listed objects that have a mark. */
  private final List<Cell> marked = new ArrayList<>();

  /**
   * In a fiber. The source's lens is at the last commit that the pass may take.
   *
   * @param share the rows that one commit may take
   */
  Pass(RowSource source, Judged before, PassSize size, int share) {
    this.source = source;
    this.before = before;
    List<JudgeCalls.DatedRows> rows = new ArrayList<>();
    agenda = Agenda.list(source, false, share, 2 * size.rows(), rows::add);
    for (JudgeRecord.Pin pin : before.standingPins()) {
      // Its object is in no queue, so it must get a real support before it can be orphaned.
      agenda.endAt(pin.paste());
      agenda.lookAt(pin.paste(), pin.id());
    }
    budget = new Budget(source, agenda, size, share);
    cells = new Cells(source, budget, before.standingPins());
    rows.forEach(cells::hold);
    doubt = new Doubt(cells, budget, source.limits().searching().confirmRounds());
    rescue = new Rescue(cells, budget);
  }

  /** The commit after the pass if that must be judged by itself, or 0. */
  long large() {
    return agenda.large();
  }

  Budget budget() {
    return budget;
  }

  boolean orphansInUse() {
    return agenda.orphansInUse();
  }

  /** In a fiber. */
  JudgeRecord.Verdict judge(long name) {
    LongSet listed = new LongOpenHashSet();
    for (var commit : agenda.commitsThrough(agenda.through()).entrySet()) {
      long[] onward = Times.from(commit.getKey());
      for (long id : commit.getValue().toLongArray()) {
        if (listed.add(id)) {
          cells.with(id, onward, (cell, times) -> cells.withReferences(cell, times, this::seed));
        }
      }
    }
    doubt.settle();
    for (Cell cell : doubt.fallen()) {
      rescue.askReferrers(cell);
      budget.pause();
    }
    marked.forEach(this::askNewReferrers);
    rescue.settle();
    return verdict(name);
  }

  /** What a marked object gains may have been created under it. */
  private void seed(Cell cell, long[] times) {
    if (Times.isEmpty(times)) {
      return;
    }
    if (!cell.isMarked) {
      doubt.check(cell, times);
      return;
    }
    marked.add(cell);
    withGained(cell.referents(), (referent, at) -> doubt.spread(cell, referent, at));
  }

  /** Its older referrers are marked too, and will tell it if they are rescued. */
  private void askNewReferrers(Cell cell) {
    withGained(cell.referrers(), (referrer, at) -> rescue.offer(cell, referrer, at));
  }

  private void withGained(References list, Cells.Task task) {
    list.forEachGained((other, times) -> cells.with(other, times, task));
  }

  /** By commit. A commit with more orphans than its share ends the pass. */
  private List<Tally> count() {
    Long2ObjectMap<Tally> tallies = new Long2ObjectOpenHashMap<>();
    long first = source.after() + 1;
    long end = budget.end();
    for (Cell cell : Iterables.concat(doubt.fallen(), rescue.revived())) {
      long[] gaps = Times.minus(cell.doubt, cell.rescued);
      long[] leaves = cells.leavesOf(cell);
      if (cell.isMarked && !Times.has(gaps, first)) {
        tallies.computeIfAbsent(first, Tally::new).addReturned(1);
      }
      for (int i = 0; i < gaps.length && gaps[i] <= end; i += 2) {
        if (!cell.isMarked || gaps[i] > first) {
          tallies.computeIfAbsent(gaps[i], Tally::new).addOrphan(cell, leaves, gaps[i + 1] > end);
        }
        if (gaps[i + 1] <= end) {
          tallies.computeIfAbsent(gaps[i + 1], Tally::new).addReturned(1 + leaves.length);
        }
      }
    }
    List<Tally> inOrder =
        tallies.values().stream()
            .filter(tally -> tally.tid() <= end)
            .sorted(Comparator.comparingLong(Tally::tid))
            .toList();
    for (Tally tally : inOrder) {
      if (tally.orphans() > budget.share()) {
        agenda.endBeforeLarge(tally.tid());
        return count();
      }
    }
    return inOrder;
  }

  private JudgeRecord.Verdict verdict(long name) {
    List<JudgeRecord.Size> sizes = new ArrayList<>();
    List<JudgeRecord.Orphans> orphans = new ArrayList<>();
    long reachable = before.reachable();
    for (Tally tally : count()) {
      reachable += agenda.takeCreatedThrough(tally.tid() - 1);
      if (tally.orphans() > 0) {
        sizes.add(new JudgeRecord.Size(tally.tid(), tally.orphans(), reachable));
      }
      reachable += tally.returned() - tally.orphans();
      orphans.addAll(tally.byTop(source.limits().probeRows(), agenda.createdBy(tally.tid()) > 0));
    }
    long end = budget.end();
    reachable += agenda.takeCreatedThrough(end);
    IdSet revived = new IdSet();
    rescue.revived().stream()
        .filter(cell -> cell.rescued[0] <= end)
        .forEach(cell -> revived.add(cell.id));
    boolean isAnySweptEarly =
        sizes.stream().anyMatch(size -> size.objects() >= source.limits().early().objects());
    return new JudgeRecord.Verdict(
        before.name(),
        new Judged(name, end, reachable, before.standingPins()),
        0,
        sizes,
        orphans,
        revived,
        new Ranking(end, doubt.seats(), rescue.steps()).lines(cells),
        JudgeRecord.OfBuild.NONE,
        false,
        isAnySweptEarly ? source.copies().asked() : List.of());
  }
}
