package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.COMMIT_APPLIER;
import static winnow.simulator.mutant.Edits.GATE;
import static winnow.simulator.mutant.Edits.LOWERING;
import static winnow.simulator.mutant.Edits.RECENT;
import static winnow.simulator.mutant.Edits.SLOTS;
import static winnow.simulator.mutant.Edits.SPREAD_FLOOD;
import static winnow.simulator.mutant.Edits.SUSPECT_APPLIER;
import static winnow.simulator.mutant.Edits.SWEEPS;
import static winnow.simulator.mutant.Edits.VISIT;
import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import java.util.stream.Stream;

/** Each rule that the promises rest on and random seeds test, and the edit that takes it out. */
final class Mutants {
  private static final String ADMISSION = "ledger/leader/commit/Admission";
  private static final String WATCH = "collector/safety/WitnessedSet";
  private static final String CONDEMNATION = "collector/sweep/Condemnation";
  private static final String LEADER = "ledger/leader/Leader";
  private static final String SEQUENCER = "ledger/leader/Sequencer";
  private static final String ORDERS = "ledger/leader/Orders";
  private static final String WITNESS = "collector/safety/Witness";
  private static final String RECLAMATION = "collector/sweep/Reclamation";
  private static final String CONFIRM = "collector/search/Confirm";
  private static final String CLIMB = "collector/search/UnboundedConfirm";
  private static final String HINTS = "collector/index/Hints";

  private static final Mutant.Edit SEAL_IGNORES_WRITES = never(SWEEPS, "gate.isSealed(write.id())");
  private static final Mutant.Edit SEAL_IGNORES_LINKS = never(SWEEPS, "gate.isSealed(id)");

  /** Validation and admission of commits. */
  private static final List<Mutant> COMMITS =
      List.of(
          new Mutant(
              "feed_gap_shows", swap("ledger/feed/ChangeHistory", "page.after() <= tid", "true")),
          new Mutant("feed_is_saved", drop("ledger/state/LedgerTable", "changes.save(rows::add);")),
          new Mutant("written_since", never(RECENT, "written > proposal.validatedAt()")),
          new Mutant("reclaimed_since", drop(RECENT, "newer.reclaimed().addAll(ids);")),
          new Mutant("memory_age", never(RECENT, "proposal.validatedAt() < older.after()")),
          new Mutant(
              "oldest_answer",
              swap(
                  "gateway/commit/HeadLookup",
                  "Math.min(position, answer.position())",
                  "Math.max(position % Long.MAX_VALUE, answer.position())")),
          new Mutant(
              "check_after_wait",
              swap(SWEEPS, "private boolean sealsAny(", "public boolean sealsAny("),
              swap(
                  ADMISSION,
                  "RequestKey key = proposal.commit().request();",
                  "boolean waited = sweeps.sealsAny(proposal); RequestKey key = proposal.commit().request();"),
              swap(ADMISSION, "!stillValid(proposal)", "!(waited || stillValid(proposal))")),
          new Mutant(
              "term",
              swap(
                  SEQUENCER,
                  "void stop() {",
                  """
                  static final java.util.Map<Consensus, java.util.List<Entry>> LEFT =
                      java.util.Collections.synchronizedMap(new java.util.WeakHashMap<>());
                  java.util.List<Entry> left() { return LEFT.getOrDefault(consensus, java.util.List.of()); }
                  void stop() {
                    LEFT.put(consensus, inFlight.stream().flatMap(it -> it.batch.entries().stream()).toList());
                  """),
              swap(
                  LEADER,
                  "roster = new NodeReports(loop);",
                  """
                  for (var left : sequencer.left()) {
                    if (left.record() instanceof winnow.model.log.Commit commit && state.requests().lookUp(commit.request()).known() == null) {
                      sequencer.append(commit);
                    }
                  }
                  roster = new NodeReports(loop);
                  """)));

  /** The ledger's part in sweeps. */
  private static final List<Mutant> SEALS =
      List.of(
          new Mutant("hold_lease", never(GATE, "loop.millis() - sweep.heardAtMs >= leaseMs")),
          new Mutant(
              "holds",
              never(GATE, "inTheWay.isPresent()"),
              drop(GATE, "holders.forEach(holder -> spare(holder, ids));")),
          new Mutant(
              "due_goes_first",
              swap(GATE, "!isDue(holder) && holder.set.horizon() > asker.set.horizon()", "false")),
          new Mutant(
              "whole_before_close", never(GATE, "set.condemned().size() != close.objects()")),
          new Mutant("seal_writes_and_links", SEAL_IGNORES_WRITES, SEAL_IGNORES_LINKS),
          new Mutant("seal_writes", SEAL_IGNORES_WRITES),
          new Mutant("seal_links", SEAL_IGNORES_LINKS),
          new Mutant("live_seal", never(GATE, "!sealed.contains(sweep)")),
          new Mutant(
              "floor_at_horizon",
              never(GATE, "sweep.set.horizon() > log.floor()"),
              drop(
                  RECLAMATION,
                  "awaitNextLook(() -> topWasUnused && !anyTopUnused.getAsBoolean());"),
              swap(RECLAMATION, "while (context.isEarly()) {", "if (context.isEarly()) {")),
          new Mutant(
              "sets_saved", drop("ledger/state/LedgerTable", "state.openSets().save(rows::add);")),
          new Mutant(
              "unfolded_is_reclaimed",
              never(
                  "replica/partition/reclaimed/ReclaimedIds",
                  "unfolded.get(i).condemned().contains(id)")));

  /** Analysis and the queue of candidates. */
  private static final List<Mutant> ANALYSIS =
      List.of(
          usedOnlyIf(
              "used_on_write",
              "use.kind() != Use.Kind.WRITTEN || use.referrers().added().length + use.referrers().dropped().length > 0"),
          usedOnlyIf(
              "used_on_add",
              "use.kind() != Use.Kind.REFERRED || use.referrers().dropped().length > 0"),
          usedOnlyIf(
              "used_on_drop",
              "use.kind() != Use.Kind.REFERRED || use.referrers().added().length > 0"),
          new Mutant(
              "queue_created",
              swap("collector/analyser/Use", "> 0 || kind == Kind.CREATED_ADRIFT", "> 0")),
          new Mutant("tops_of_cycles", drop("collector/analyser/Parents", "makeTopsInCycles();")),
          new Mutant(
              "queue_on_release",
              drop(SUSPECT_APPLIER, "queue.addReleased(tid, queued, dueMs(dues));")),
          new Mutant(
              "due_at_used",
              swap(SUSPECT_APPLIER, "Math.max(row.used(), marks.of(row).commit())", "tid")),
          new Mutant(
              "durable_release",
              drop("collector/index/dead/DeadRows", "found.forEach(this::hold);")),
          new Mutant(
              "block_delta_removed", drop("collector/index/Block", "store.removeDelta(bound);")),
          new Mutant("block_delta_read", never("collector/index/Block", "delta.seek(id)")),
          new Mutant(
              "chunk_range_forgotten",
              drop("collector/index/LinkEditor", "ranges.forget(owner, bound);")),
          new Mutant(
              "coverage_wording",
              drop("audit/Comparison", "willVisit.addAll(found.targets().and(toBeReleased));")),
          new Mutant(
              "cursor_waits",
              swap("collector/sweep/Backlog", "unsettled.isEmpty() ? taken", "true ? taken")),
          new Mutant(
              "cursor_no_skip",
              swap(
                  "collector/index/CandidateQueue",
                  "settled.forEach(stored::delete);",
                  """
                  try (var scan = stored.scan(Keys.of(WAITING), Keys.after(WAITING))) {
                    while (scan.next()) {
                      if (Keys.number(scan.key(), 1) <= through) { settled.add(scan.key()); }
                    }
                  }
                  settled.forEach(stored::delete);
                  """)));

  /** The collector's part in sweeps. */
  private static final List<Mutant> SEARCH =
      List.of(
          new Mutant(
              "read_p",
              drop("collector/reading/Reading", "replica.awaitPosition(view.position());")),
          new Mutant(
              "through_f",
              never(WITNESS, "open.position < view.position()"),
              swap(
                  WITNESS,
                  "Viewpoint view = request.view();",
                  "Viewpoint view = request.view().at(Math.min(request.view().position(), replica.position()));")),
          new Mutant("used_check", swap(WATCH, "set.membersAmong(used)", "new IdSet()")),
          new Mutant("report_reclaimed", swap(WATCH, "set.membersAmong(reclaimed)", "new IdSet()")),
          new Mutant(
              "propagate",
              drop(WATCH, "reached.addAll(members);"),
              swap(
                  RECLAMATION,
                  "Descent.throughMembers(forAWalk(paced), unfit, Long.MAX_VALUE)",
                  "unfit.copy()")),
          new Mutant("follow_spared", drop(WATCH, "reached.addAll(members);")),
          new Mutant("spared_unsettled", never("collector/sweep/Sweep", "!unsettled.isEmpty()")),
          new Mutant(
              "leave_with_reach",
              never("collector/search/LocalWalk", "!allVisited(referrers.inline())")),
          new Mutant(
              "suspect", drop("collector/sweep/Sweep", "context.suspect(search.suspects());")),
          new Mutant(
              "give_way",
              // Ascending chunks cannot deadlock, so the mutant also takes them in any order.
              swap(
                  CONDEMNATION,
                  "IdSet chunk = rest.take(pieceIds);",
                  "IdSet chunk = IdSet.of(rest.toArray()[context.replica().loop().random().nextInt((int) rest.size())]); rest.removeAll(chunk);"),
              swap(CONDEMNATION, "waits <= QUICK_WAITS", "waits >= 0"),
              swap(
                  CONDEMNATION,
                  "case OLDER_HOLDS, NO_ROOM, AWAITS_APPROVAL -> { return false; }",
                  "case OLDER_HOLDS, NO_ROOM, AWAITS_APPROVAL -> context.replica().loop().sleep(HELD_PAUSE_MS);")),
          new Mutant(
              "queue_lag",
              swap(
                  "collector/index/CandidateQueue",
                  "return Math.min(behindSinceMs,",
                  "return Math.min(NOT_BEHIND,")),
          new Mutant(
              "release_keeps_due",
              swap(SUSPECT_APPLIER, "queued, dueMs(dues));", "queued, Long.MAX_VALUE);")),
          new Mutant(
              "handovers_count",
              swap(
                  "ledger/leader/ClusterController",
                  "state.handovers().oldestMsAfter(copy.position())",
                  "Long.MAX_VALUE")),
          new Mutant(
              "parent_reachable",
              swap("collector/explain/Questions", "isReachable.test(parent)", "true")),
          new Mutant(
              "spread_unchanged",
              swap(SPREAD_FLOOD, "idle && changes.equals(before)", "idle"),
              never(
                  "collector/search/spread/WorkerResults",
                  "changes.orElse(page.changes()) != page.changes()")),
          new Mutant(
              "spread_presumed", never(SPREAD_FLOOD, "!all.presumed.without(dead).isEmpty()")));

  /** Ranks, by which a live candidate is kept. */
  private static final List<Mutant> RANKS =
      List.of(
          new Mutant(
              "birth_depth",
              swap(COMMIT_APPLIER, "Rank.born(tid, use.depth())", "Rank.born(tid, 0)")),
          new Mutant(
              "strictly_lower",
              swap(
                  CONFIRM,
                  "Slots.fit(path.size(), at.rank, start.rank)",
                  "!start.rank.isBelow(at.rank)"),
              swap(CONFIRM, "? node.rank.isBelow(start.rank)", "? !start.rank.isBelow(node.rank)"),
              swap(SLOTS, "room - 1", "Math.max(0, room - 1)")),
          new Mutant("lower_the_path", drop(CONFIRM, "lowering.lower(node.id, rank, support);")),
          new Mutant("lower_after_climb", drop(CLIMB, "lowerPath(row);")),
          new Mutant(
              "lower_the_used",
              swap(
                  CLIMB,
                  "if (halt == Halt.ROOT || halt == Halt.USED) {",
                  "if (halt == Halt.ROOT) {")),
          new Mutant(
              "lower_the_forgotten",
              drop("collector/search/PathReranker", "lower(placed.values());")),
          new Mutant("only_lower", never(SUSPECT_APPLIER, "row.rank().isBelow(line.rank())")),
          new Mutant(
              "queue_unsupported",
              drop(SUSPECT_APPLIER, "suspect(tid, unsupported, marks.drafts()::revive);")),
          new Mutant(
              "support_checked",
              swap(
                  SUSPECT_APPLIER, "links.isReferrer(line.support(), row)", "line.support() >= 0")),
          new Mutant("support_dropped", never(HINTS, "has(referrers.dropped(), support)")),
          new Mutant(
              "top_down",
              swap(LOWERING, "Lists.partition(lines,", "Lists.partition(lines.reversed(),")),
          new Mutant(
              "suspect_afresh",
              swap(SUSPECT_APPLIER, ": row.hints().withoutSupport();", ": row.hints();")),
          new Mutant(
              "empty_due_list",
              swap(
                  "collector/index/CandidateQueue",
                  "dueAtOnce(tid, survivors, sinceMs);",
                  "add(tid, 0, survivors);")),
          new Mutant(
              "queue_old_garbage",
              swap("audit/OldGarbage", "rest = tops.copy();", "rest = new IdSet();")));

  /** Rules about time, disks and answers. */
  private static final List<Mutant> OTHERS =
      List.of(
          new Mutant(
              "recall_before_refusal",
              swap(
                  "gateway/commit/Commits",
                  "refusal = finalAt == null ? null : e;",
                  "if (fresh != null) { throw e; }")),
          new Mutant(
              "request_ids_saved",
              drop(
                  "ledger/state/RecentRequests",
                  "addToNewestRow(row, entries[at + HIGH], entries[at + LOW], entries[at + TID]);")),
          new Mutant(
              "successor_term",
              swap(
                  "ledger/leader/LeadershipCheck",
                  "answer.await().term() <= sequencer.term()",
                  "true")),
          new Mutant(
              "read_after_write",
              swap(RECENT, "Math.max(lastWrite(id), older.after())", "older.after()")),
          new Mutant(
              "sighting_position",
              swap("gateway/commit/HeadLookup", "Math.min(position, seen.position())", "position")),
          new Mutant("whole_execute", never("gateway/read/SnapshotReads", "gone > 0")),
          new Mutant(
              "monotonic_clock",
              swap(
                  "ledger/leader/window/Timekeeper",
                  "long now = loop.millis();",
                  "long now = Math.max(lastTickMs, loop.wallMicros() / 1_000);")),
          new Mutant("segment_fsync", drop("store/segments/SegmentFiles", "file.sync();")),
          new Mutant(
              "healthy_ledger",
              swap(
                  "ledger/leader/status/StatusReport",
                  "roster.caughtUp(node.member().name(), Request.NODE, state.clockMs())",
                  "true")),
          new Mutant(
              "zero_the_dead", drop("store/freeing/Wipe", "zeros.add(vacated.without(free));")),
          new Mutant(
              "zero_narrowly",
              swap(
                  "store/freeing/Wipe",
                  "zeros.add(vacated.without(free));",
                  "zeros.add(written.without(free));")),
          new Mutant("resumed_visit", drop(VISIT, "wipeUnnamed(MARK.decode(mark));")),
          new Mutant(
              "move_to_free_pages",
              swap(
                  "store/freeing/Repack",
                  "if (!usedBefore.get(page)) { pages[found++] = page; }",
                  "pages[found++] = (page + HOME_PAGES) % OWN_PAGES;")),
          new Mutant(
              "body_checksum", swap("store/objects/Body", "checksum(bytes) == checksum", "true")),
          new Mutant(
              "two_copies_before_cut",
              swap(
                  "ledger/placement/Truncation",
                  "Heartbeat.Progress::durable",
                  "Heartbeat.Progress::position"),
              never("ledger/placement/Truncation", "needs >= last")),
          new Mutant("order_once", never(ORDERS, "earlier.nonce() == ticket.nonce()")),
          new Mutant(
              "hold_stops_sweeps",
              swap(SWEEPS, "held = state.held() || state.position() < stoppedAt", "held = false")),
          new Mutant(
              "silent_lag",
              swap("ledger/leader/status/Lags", "hasAged ? reportAgeMs", "true ? reportAgeMs")));

  static final List<Mutant> ALL =
      Stream.of(COMMITS, SEALS, ANALYSIS, SEARCH, RANKS, OTHERS).flatMap(List::stream).toList();

  private Mutants() {}

  private static Mutant usedOnlyIf(String rule, String condition) {
    return new Mutant(
        rule,
        swap(
            COMMIT_APPLIER,
            "beforeUse.accept(old);",
            "if (" + condition + ") { beforeUse.accept(old); }"),
        swap(
            COMMIT_APPLIER,
            "old.usedAt(tid,",
            "old.usedAt((" + condition + ") ? tid : old.used(),"));
  }
}
