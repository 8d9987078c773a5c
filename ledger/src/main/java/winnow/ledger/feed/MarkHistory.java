package winnow.ledger.feed;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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
import winnow.model.message.MarkCalls;
import winnow.model.message.MarkCalls.Origin;
import winnow.model.message.MarkCalls.Part;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * What each judged commit orphaned, for as long as it has orphans. It outlasts the index, so that a
 * build can give older garbage its marks again.
 *
 * <p>It need not follow what is linked again. An object that is garbage belongs to the last commit
 * that orphaned it, which is the newest one that lists it here. That takes a history with no gap,
 * so the history has either every commit after some TID, or none.
 */
public final class MarkHistory {
  private static final byte[] START_KEY = Keys.of('J');
  private static final Codec<Start> START = Codec.of(Start.class);
  private static final int FEW_DROPPED = 256;
  private static final long POLL_MS = 50;
  private static final long SAVE_PATIENCE_MS = 3_000;

  /**
   * The history has the commits after a TID.
   *
   * @param builtAt the marker of the last build since it began, or 0
   */
  private record Start(long after, long builtAt) {
    static final Start NOT_YET = new Start(Long.MAX_VALUE, 0);
  }

  /** What the record at a TID does to the rows. */
  private record Step(long tid, Consumer<MarkRows.Edit> change) {}

  private final MarkRows rows;
  private final ArrayDeque<Step> unsaved = new ArrayDeque<>();

  /** How many of the unsaved steps are being written. */
  private int saving;

  private Start start;

  public MarkHistory(KeyValueReader table) {
    rows = new MarkRows(table);
    byte[] saved = table.get(START_KEY);
    start = saved == null ? Start.NOT_YET : START.decode(saved);
  }

  /** For each record, from cluster version 5 on, with what had been judged before it. */
  public void apply(long tid, LogRecord record, Judged judged) {
    start = start.equals(Start.NOT_YET) ? new Start(tid, 0) : start;
    long builtAt = start.builtAt();
    long after = Math.max(judged.through(), start.after());
    switch (record) {
      case Notice.Rebuild _ -> start = new Start(0, tid);
      case JudgeRecord.Piece piece
          when piece.orphans().commit() > after && !piece.orphans().ids().isEmpty() ->
          unsaved.add(new Step(tid, edit -> edit.addPiece(tid, piece.attempt(), piece.orphans())));
      case Verdict verdict
          when judged.isFollowedBy(verdict) && verdict.result().through() > after ->
          unsaved.add(new Step(tid, edit -> add(verdict, after, builtAt, edit)));
      case LedgerRecord.DetachesLeft left when left.builtAt() >= builtAt ->
          unsaved.add(
              new Step(tid, edit -> edit.keepOnly(left.commits(), left.after(), left.through())));
      default -> {}
    }
  }

  /** A replay may see other moves than the last index did, so it replaces that one's verdicts. */
  private static void add(Verdict verdict, long after, long builtAt, MarkRows.Edit edit) {
    if (after < builtAt) {
      IdSet commits = IdSet.of(verdict.sizes().stream().mapToLong(Size::commit).toArray());
      edit.keepOnly(commits, after, verdict.result().through());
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
    long untilMs = loop.millis() + SAVE_PATIENCE_MS;
    while (!unsaved.isEmpty() && unsaved.getFirst().tid() <= request.need()) {
      if (loop.millis() > untilMs) {
        throw new Unavailable("this member has not saved the verdicts through " + request.need());
      }
      loop.sleep(POLL_MS);
    }
    MarkCalls.Page page = loop.offload(() -> rows.read(request.from(), request.oldest())).await();
    long[] commits = page.parts().stream().mapToLong(it -> it.size().commit()).sorted().toArray();
    Map<Long, DropHistory.Drop> drops = new HashMap<>();
    history.among(commits, loop).forEach(drop -> drops.put(drop.tid(), drop));
    List<Part> parts = new ArrayList<>();
    for (Part part : page.parts()) {
      DropHistory.Drop drop = drops.get(part.size().commit());
      parts.add(
          drop == null || drop.dropped().length > FEW_DROPPED
              ? part
              : new Part(part.size(), part.origin(), part.groups(), references(drop)));
    }
    return new MarkCalls.Page(parts, page.next());
  }

  /** There are none if it is not known which object lost which. */
  private static ReferenceSet references(DropHistory.Drop drop) {
    ReferenceSet.Builder references = new ReferenceSet.Builder();
    int[] counts = drop.counts();
    for (int i = 0, from = 0; i < counts.length; from += counts[i++]) {
      references.add(
          drop.rewritten()[i], Arrays.copyOfRange(drop.dropped(), from, from + counts[i]));
    }
    return references.build();
  }

  /** Begins the next save. The result blocks, and hands over the rows. */
  public Runnable save(Consumer<KeyValues.Change> changes) {
    List<Step> steps = List.copyOf(unsaved);
    saving = steps.size();
    if (!start.equals(Start.NOT_YET)) {
      changes.accept(new KeyValues.Change(START_KEY, START.encode(start)));
    }
    return () -> {
      MarkRows.Edit edit = rows.new Edit();
      steps.forEach(step -> step.change().accept(edit));
      edit.handOver(changes);
    };
  }

  public void madeDurable() {
    for (; saving > 0; saving--) {
      unsaved.remove();
    }
  }
}
