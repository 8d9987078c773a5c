package winnow.ledger.feed;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Codec;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.JudgeRecord.Verdict;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.message.LimitCalls;
import winnow.model.message.MarkCalls;
import winnow.model.message.MarkCalls.Origin;
import winnow.model.message.MarkCalls.Part;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.Runs;
import winnow.runtime.Unavailable;

/**
 * What each judged commit orphaned, for as long as it has orphans. It outlasts the index, so that a
 * build can give older garbage its marks again.
 *
 * <p>It need not follow what is linked again. An object that is garbage belongs to the last commit
 * that orphaned it, which is the newest one that lists it here. That takes a history with no gap,
 * so after an upgrade it tells nothing until the older marks have been copied or judged again.
 */
public final class MarkHistory {
  private static final byte[] EXTENT_KEY = Keys.of('J');
  private static final Codec<Extent> EXTENT = Codec.of(Extent.class);
  private static final int FEW_DROPPED = 256;

  /** Stands for the attempt of copied marks. */
  private static final long COPYING = 1;

  private static final long POLL_MS = 50;
  private static final long SAVE_PATIENCE_MS = 3_000;

  /**
   * How much the history knows.
   *
   * @param gapThrough it lacks commits through this TID, which are from before cluster version 5
   * @param guessedThrough what it has of the commits through this TID comes from an older index, or
   *     from a build that had no history
   * @param builtAt the marker of the last build, or 0
   * @param sawBuildBegin whether it has every record of that build's index
   */
  private record Extent(long gapThrough, long guessedThrough, long builtAt, boolean sawBuildBegin) {
    static final Extent NOT_BEGUN = new Extent(Long.MAX_VALUE, 0, 0, false);

    Extent whole() {
      return new Extent(0, guessedThrough, builtAt, sawBuildBegin);
    }
  }

  /** What the record at a TID does to the rows. */
  private record Step(long tid, Consumer<MarkRows.Edit> change) {}

  private final MarkRows rows;
  private final ArrayDeque<Step> unsaved = new ArrayDeque<>();

  /** How many of the unsaved steps are being written. */
  private int saving;

  private Extent extent;

  public MarkHistory(KeyValueReader table) {
    rows = new MarkRows(table);
    byte[] saved = table.get(EXTENT_KEY);
    extent = saved == null ? Extent.NOT_BEGUN : EXTENT.decode(saved);
  }

  public MarkCalls.Gap gap() {
    return new MarkCalls.Gap(extent.gapThrough());
  }

  /** See {@link LimitCalls.Terms}. */
  public long recordedFrom() {
    return extent.equals(Extent.NOT_BEGUN) ? 0 : extent.guessedThrough() + 1;
  }

  /** For each record, from cluster version 5 on, with the state before it. */
  public void apply(long tid, LogRecord record, LedgerState state) {
    if (extent.equals(Extent.NOT_BEGUN)) {
      long gap = Math.max(state.questions().forgotten().through(), state.newest().lastCommit());
      extent = new Extent(gap, gap, state.rebuild().marker(), false);
    }
    Judged judged = state.judged();
    long builtAt = extent.builtAt();
    long after = Math.max(judged.through(), extent.sawBuildBegin() ? 0 : extent.gapThrough());
    switch (record) {
      case Notice.Rebuild build when !build.isPartial() ->
          extent = new Extent(extent.gapThrough(), extent.guessedThrough(), tid, true);
      case LedgerRecord.CopiedMarks copied
          when extent.gapThrough() != 0 && copied.builtAt() >= builtAt -> {
        unsaved.add(new Step(tid, edit -> add(tid, copied, edit)));
        extent = copied.groups().isEmpty() ? extent.whole() : extent;
      }
      case JudgeRecord.Piece piece
          when piece.orphans().commit() > after && !piece.orphans().ids().isEmpty() ->
          unsaved.add(
              new Step(tid, edit -> edit.addPiece(tid, piece.attempt(), List.of(piece.orphans()))));
      case Verdict verdict
          when judged.isFollowedBy(verdict) && verdict.result().through() > after -> {
        unsaved.add(new Step(tid, edit -> add(verdict, after, builtAt, edit)));
        if (extent.sawBuildBegin()
            && extent.gapThrough() != 0
            && verdict.result().through() >= extent.gapThrough()) {
          long base = state.questions().forgotten().through();
          extent = new Extent(0, Math.max(extent.guessedThrough(), base), builtAt, true);
        }
      }
      case LedgerRecord.DetachesLeft left when left.builtAt() >= builtAt ->
          unsaved.add(
              new Step(tid, edit -> edit.keepOnly(left.commits(), left.after(), left.through())));
      default -> {}
    }
  }

  /**
   * A replay may see other moves than the last index did, so it replaces that one's verdicts. What
   * a build has marked as overflow stays as it is.
   */
  private static void add(Verdict verdict, long after, long builtAt, MarkRows.Edit edit) {
    if (after < builtAt) {
      IdSet commits = IdSet.of(verdict.sizes().stream().mapToLong(Size::commit).toArray());
      JudgeRecord.OfBuild build = verdict.ofBuild();
      edit.keepOnly(commits, Math.max(after, build.overflowThrough()), verdict.result().through());
      build.dissolved().forEach(commit -> edit.keepOnly(commits, commit - 1, commit));
    }
    ListMultimap<Long, Orphans> groups = Multimaps.index(verdict.orphans(), Orphans::commit);
    for (Size size : verdict.sizes()) {
      long commit = size.commit();
      if (commit > after) {
        edit.put(
            new MarkRows.Head(
                size, origin(commit, verdict), verdict.attempt(), groups.get(commit)));
      }
    }
  }

  private static void add(long tid, LedgerRecord.CopiedMarks copied, MarkRows.Edit edit) {
    Multimaps.index(copied.groups(), LedgerRecord.CopiedMarks.Group::size)
        .asMap()
        .forEach(
            (size, groups) -> {
              boolean isMadeUp = groups.stream().anyMatch(LedgerRecord.CopiedMarks.Group::isMadeUp);
              edit.put(
                  new MarkRows.Head(
                      size, isMadeUp ? Origin.MADE_UP : Origin.JUDGED, COPYING, List.of()));
              edit.addPiece(
                  tid,
                  COPYING,
                  groups.stream().map(LedgerRecord.CopiedMarks.Group::orphans).toList());
            });
  }

  private static Origin origin(long commit, Verdict verdict) {
    if (verdict.ofBuild().madeUp().contains(commit)) {
      return Origin.MADE_UP;
    }
    return verdict.result().moves().stream()
            .anyMatch(pin -> pin.holdsAt(commit) || pin.paste() == commit)
        ? Origin.JUDGED_IN_A_MOVE
        : Origin.JUDGED;
  }

  /** In a fiber. */
  public MarkCalls.Page answer(MarkCalls.GetMarks request, DropHistory history, Loop loop) {
    if (extent.gapThrough() != 0) {
      return new MarkCalls.Page(List.of(), MarkCalls.Place.END);
    }
    long untilMs = loop.millis() + SAVE_PATIENCE_MS;
    while (!unsaved.isEmpty() && unsaved.getFirst().tid() <= request.need()) {
      if (loop.millis() > untilMs) {
        throw new Unavailable("this member has not saved the verdicts through " + request.need());
      }
      loop.sleep(POLL_MS);
    }
    MarkCalls.Page page = loop.offload(() -> rows.read(request.from(), request.oldest())).await();
    long[] commits = page.parts().stream().mapToLong(it -> it.size().commit()).sorted().toArray();
    Map<Long, ReferenceSet> dropped = history.among(commits, MarkHistory::referencesIfFew, loop);
    List<Part> parts = new ArrayList<>();
    for (Part part : page.parts()) {
      ReferenceSet references = dropped.get(part.size().commit());
      parts.add(
          references == null
              ? part
              : new Part(part.size(), part.origin(), part.groups(), references));
    }
    return new MarkCalls.Page(parts, page.next());
  }

  /** There are none if it is not known which object lost which. */
  private static Optional<ReferenceSet> referencesIfFew(DropHistory.Drop drop) {
    if (drop.dropped().length > FEW_DROPPED) {
      return Optional.empty();
    }
    ReferenceSet.Builder references = new ReferenceSet.Builder();
    int[] counts = drop.counts();
    for (int i = 0, from = 0; i < counts.length; from += counts[i++]) {
      references.add(
          drop.rewritten()[i], Arrays.copyOfRange(drop.dropped(), from, from + counts[i]));
    }
    return Optional.of(references.build());
  }

  /** Begins the next save. The result blocks, and hands over the rows. */
  public Runnable save(int clusterVersion, Consumer<KeyValues.Change> changes) {
    List<Step> steps = List.copyOf(unsaved);
    saving = steps.size();
    if (!extent.equals(Extent.NOT_BEGUN)) {
      changes.accept(new KeyValues.Change(EXTENT_KEY, EXTENT.encode(extent)));
    }
    return () -> {
      MarkRows.Edit edit = rows.new Edit();
      steps.forEach(step -> step.change().accept(edit));
      edit.handOver(clusterVersion >= Runs.SINCE, changes);
    };
  }

  public void madeDurable() {
    for (; saving > 0; saving--) {
      unsaved.remove();
    }
  }
}
