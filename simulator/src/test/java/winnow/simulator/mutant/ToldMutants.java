package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.GATE;
import static winnow.simulator.mutant.Edits.RECENT;
import static winnow.simulator.mutant.Edits.SLOTS;
import static winnow.simulator.mutant.Edits.SPREAD_FLOOD;
import static winnow.simulator.mutant.Edits.SWEEPS;
import static winnow.simulator.mutant.Edits.VISIT;
import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;

/** Rules that random seeds hardly ever need, each with the story that does. */
final class ToldMutants {
  /** The story must fail with a message that holds {@code symptom}, and not in some other way. */
  record Told(Mutant mutant, String stories, String story, String symptom) {}

  private static final String FILLER = "store/bulk/ReplicaBackfill";
  private static final String REPLICA = "replica/partition/LocalReplica";
  private static final String COPIES = "failure.CopyStoriesTest";
  private static final String PLANS = "space.PlanStoriesTest";
  private static final String PLANNER = "store/freeing/FreeingPlanner";
  private static final String REFILL = "replica/partition/RebuildSession";
  private static final String SLOW_COLLECTOR = "load.SlowCollectorStoriesTest";
  private static final String SUPPORTS = "index.SupportStoriesTest";
  private static final String REBUILD = "index.RebuildStoriesTest";
  private static final String REPLAY = "index.WindowReplayStoriesTest";
  private static final String WRONG_INDEX = "index.WrongIndexStoriesTest";
  private static final String RANK_STORIES = "sweep.RankStoriesTest";
  private static final String SPREAD_SWEEP = "sweep.SpreadSweepStoriesTest";
  private static final String SPREAD_SEARCH = "sweep.SpreadSearchStoriesTest";

  static final List<Told> ALL =
      List.of(
          new Told(
              new Mutant(
                  "spread_resend",
                  drop(
                      "collector/search/spread/Outbox",
                      "replaced.forEach(route -> add(new IdSet(), route.ids.all, route.aside.all));")),
              SPREAD_SEARCH,
              "aLostCollectorCostsOnlyItsShare",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "chain_gaps",
                  never("collector/search/PartitionedWalk", "flood.mayHaveJumped()"),
                  swap(
                      "collector/search/UnboundedConfirm",
                      "path = context.view().judges()",
                      "path = false")),
              "sweep.ChainStoriesTest",
              "aListThatIsHeldAtItsFarEndIsSettledAtTheFirstTry",
              "searches tried again"),
          new Told(
              new Mutant(
                  "chain_sole_referrer",
                  swap(
                      "collector/search/chain/ChainService",
                      "row.referrers().count() == 1 ? referrers",
                      "true ? new long[] {row.lead()}")),
              "sweep.ChainStoriesTest",
              "onlyThePartAboveASecondHolderGoes",
              "searches tried again"),
          new Told(
              new Mutant(
                  "silent_set",
                  never(GATE, "loop.millis() - sweep.heardAtMs >= SweepStep.SILENCE_MS")),
              "failure.KillStoriesTest",
              "theCoordinator",
              "added by a kill"),
          new Told(
              new Mutant(
                  "build_deputy",
                  drop("collector/rebuild/RebuildScheduler", "reported = progress;")),
              "index.BuildFaultStoriesTest",
              "aDeadDeputyIsReplaced",
              "who began the copies again"),
          new Told(
              new Mutant(
                  "build_successor",
                  drop(
                      "collector/rebuild/RebuildScheduler",
                      ".filter(turn -> turn.from().takeovers() >= progress.takeovers())")),
              "index.BuildFaultStoriesTest",
              "aFormerOwnerThatBecomesTheDeputyLetsItsSuccessorFinish",
              "who finished the build"),
          new Told(
              new Mutant(
                  "build_replaces",
                  drop(
                      "ledger/leader/Submissions",
                      "&& build.replaces() == state.rebuild().attempt()")),
              "index.BuildFaultStoriesTest",
              "aLateRequestForTheFirstMarkerIsRefused",
              "builds begun"),
          new Told(
              new Mutant(
                  "build_stalled_memory",
                  drop("replica/partition/NodeMemory", "stalledTurns.incrementAndGet();")),
              "index.BuildFaultStoriesTest",
              "soDoThoseThatWaitForTheMemoryOfAStalledStep",
              "whether the build has ended"),
          new Told(
              new Mutant("ledger_reach", drop("replica/partition/CopyCluster", "reach.doubt();")),
              "failure.ReclaimingGoesOnStoriesTest",
              "anotherCopyActsForAJudgeThatHearsTheLogButCannotReachTheLeader",
              "Expecting empty"),
          new Told(
              new Mutant(
                  "hints_once",
                  drop("collector/rebuild/IndexRebuild", "hinted = from.hinted();"),
                  drop("ledger/state/Rebuild", "owner.writtenBy() == 0 &&")),
              REBUILD,
              "theDeputyGoesOnDuringTheAudit",
              "floods of hints"),
          new Told(
              new Mutant(
                  "spread_resume",
                  swap(
                      SPREAD_FLOOD,
                      "!context.isEarly() || old.since() >= context.view().horizon()",
                      "false")),
              SPREAD_SEARCH,
              "theNextCoordinatorGoesOnFromTheMarks",
              "rows read"),
          new Told(
              new Mutant(
                  "disk_hurry", swap("replica/pacing/Pacer", "Math.max(hurry, ", "Math.max(0, ")),
              "load.SlowStoreStoriesTest",
              "aDiskThatIsMinutesLateIsNotRested",
              "rests while late"),
          new Told(
              new Mutant(
                  "spread_old_anchor",
                  never(SPREAD_FLOOD, "adopted && halted.halt() != Halt.CLAIMED")),
              SPREAD_SEARCH,
              "marksThatWereTakenOverKeepNoCandidate",
              "searches begun anew"),
          new Told(
              new Mutant(
                  "spread_horizon",
                  drop("collector/search/Search", "horizon = Math.min(horizon, flood.since());")),
              SPREAD_SWEEP,
              "aLinkFromAnOrphanThatTheMarksDoNotKnowOfRaisesNoAlarm",
              "alarm"),
          new Told(
              new Mutant(
                  "spread_copies",
                  swap(
                      SPREAD_FLOOD,
                      "context.copies().noteAsked(partition, worker.address())",
                      "{}")),
              SPREAD_SWEEP,
              "theSetNamesEveryCopyThatAWorkerRead",
              "copies named"),
          new Told(
              new Mutant(
                  "build_backpressure",
                  swap(
                      "replica/rebuild/PartInbox",
                      "bytes < (long) tuning.sliceSteps() * tuning.pacedBytes()",
                      "true")),
              REBUILD,
              "slowCopiesMakeTheStoresWaitAndStayInTheBuild",
              "parts that had to wait"),
          new Told(
              new Mutant(
                  "build_asks_again",
                  swap(
                      "collector/rebuild/Fanout",
                      "done = ask(address, request).done();",
                      "done = ask(address, request) != null;")),
              REBUILD,
              "slowCopiesMakeTheStoresWaitAndStayInTheBuild",
              "builds"),
          new Told(
              new Mutant(
                  "build_stays_done",
                  swap(
                      "replica/partition/RebuildRequests",
                      "position() < request.marker()",
                      "true")),
              REBUILD,
              "aBuildOutlastsTheLossOfEveryFirstWordThatACopyIsDone",
              "builds"),
          new Told(
              new Mutant(
                  "room_for_the_path",
                  swap(SLOTS, "ceiling.above(anchor) > count * count", "anchor.isBelow(ceiling)")),
              RANK_STORIES,
              "aPathThatDoesNotFitAboveItsAnchorTakesThatAlong",
              "no referrer of lower rank"),
          new Told(
              new Mutant(
                  "build_put_off",
                  never("collector/rebuild/HintWalker", "mayHaveBetter(row, parent)")),
              RANK_STORIES,
              "aBuiltIndexQueuesNoSurvivorThatKeepsItsParent",
              "given a support"),
          new Told(
              new Mutant(
                  "build_hints",
                  drop(
                      "collector/rebuild/IndexRebuild",
                      "hints.run(List.copyOf(receivers), caughtUp);")),
              REBUILD,
              "hintsLeadToTheRootThoughChildrenHaveLowerIdsThanTheirParents",
              "given a support"),
          new Told(
              new Mutant(
                  "mend_asked_by_a_row_that_goes",
                  swap(
                      "collector/rebuild/SupportCensus",
                      "private boolean isWaiting;",
                      "private boolean isWaiting; private long awaited = Hints.ABSENT;"),
                  swap("collector/rebuild/SupportCensus", "isWaiting = true;", "awaited = id;"),
                  swap(
                      "collector/rebuild/SupportCensus",
                      "!isDone && isWaiting",
                      "!isDone && lacks(index.row(awaited))")),
              SUPPORTS,
              "aFloodBeginsThoughTheRowThatAskedForItIsGone",
              "a flood has begun"),
          new Told(
              new Mutant(
                  "supports_mended",
                  swap("collector/rebuild/SupportCensus", "index.marks().builtAt() == 0", "true")),
              SUPPORTS,
              "aPartialBuildLeavesThem",
              "given a support"),
          new Told(
              new Mutant(
                  "mend_parent_refers",
                  swap("collector/rebuild/HintWalker", "judged.hadReferrer(parent)", "true")),
              SUPPORTS,
              "aParentThatDropsItBeforeItsLineIsLoggedIsNoSupport",
              "UNCLEAN_AUDIT"),
          new Told(
              new Mutant(
                  "mend_parent_lives",
                  never("collector/judge/SupportLog", "fallen.contains(line.support())")),
              SUPPORTS,
              "norIsOneThatIsDetachedMeanwhile",
              "UNCLEAN_AUDIT"),
          new Told(
              new Mutant(
                  "replay_saves",
                  swap(
                      "collector/rebuild/WindowSender",
                      "edit.tid() >= from",
                      "edit.tid() >= from && weight(edit) > LINKS_AN_EDIT")),
              REPLAY,
              "aPlainSaveStillKeepsAnOrphanForAWindow",
              "RECLAIMED_IN_WINDOW"),
          new Told(
              new Mutant(
                  "replay_resumes",
                  drop(
                      "collector/index/CommitApplier",
                      ".filter(_ -> !WindowReplay.isUnfinished(replica.rows()))")),
              REPLAY,
              "aCopyThatLosesPowerInTheMiddleOfALargeCommitGoesOnWithIt",
              "alarms"),
          new Told(
              new Mutant(
                  "flood_as_of_base",
                  swap(
                      "collector/index/Marks",
                      "awaitsOldGarbage() ? base :",
                      "awaitsOldGarbage() ? builtAt :")),
              REPLAY,
              "soIsOneThatEntersAtAnObjectWithSeveralReferrers",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "old_unjudged", swap("audit/OldGarbage", "build.unjudged() ? all - 1 : 0", "0")),
              REPLAY,
              "theRestOfADetachThatWasNeverJudgedWaitsThoughItIsWithinTheLimit",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "audit_excuses", swap("audit/Verdicts", "marked.and(unjudged)", "marked.copy()")),
              "index.AuditStoriesTest",
              "soIsAMarkOnAReachableObject",
              "findings"),
          new Told(
              new Mutant("slice_overlap", swap(REFILL, "part.takenThrough()", "-1")),
              WRONG_INDEX,
              "aBuildIsExactWhenCopiesCutTheSameSliceDifferently",
              "inexact copies"),
          new Told(
              new Mutant(
                  "build_sum", swap(REFILL, "builder.sum() != expectedSum.await()", "false")),
              WRONG_INDEX,
              "aCopyThatTookOtherPartsThanWereSentIsThrownAway",
              "inexact copies"),
          new Told(
              new Mutant(
                  "slow_worker",
                  swap("collector/search/spread/Effort", "busyMs > mostMs", "busyMs < 0")),
              SLOW_COLLECTOR,
              "aSlowWorkersPartitionsMoveToOtherCopies",
              "ms until the verdict"),
          new Told(
              new Mutant(
                  "witness_rival",
                  swap("collector/safety/WitnessProgress", "tookMs < marginMs", "tookMs >= 0")),
              SLOW_COLLECTOR,
              "aWitnessThatTurnsSlowIsOvertakenAndStopsReading",
              "ms after the verdict"),
          new Told(
              new Mutant(
                  "independent_rival",
                  swap(
                      "collector/reading/IndexClient",
                      "witnesses.size() > 1",
                      "witnesses.size() > 0")),
              SLOW_COLLECTOR,
              "aSlowWitnessIsWaitedForIfOnlyTheSearcherIsLeft",
              "not to contain"),
          new Told(
              new Mutant(
                  "spread_share",
                  swap(
                      "collector/reading/SearchOrder",
                      "given.count(toThird) < given.count(toSecond)",
                      "false")),
              SLOW_COLLECTOR,
              "aDeadCollectorsShareGoesToSeveralOthers",
              "greater than 1"),
          new Told(
              new Mutant(
                  "flood_leaves",
                  swap(
                      "collector/rebuild/HintWalker",
                      "row != null && isSupportedLeaf(row)",
                      "false")),
              "index.LargeBuildStoriesTest",
              "leavesCrowdNoFolderOutOfTheFloodOfSupports",
              "given a support"),
          new Told(
              new Mutant(
                  "audit_patience",
                  swap(
                      "collector/rebuild/IndexRebuild",
                      "beganMs, FAILING_MS)",
                      "beganMs, Long.MAX_VALUE)")),
              "index.LargeBuildStoriesTest",
              "anAuditThatFirstFailsAfterTenMinutesIsTriedAgain",
              "builds begun"),
          new Told(
              new Mutant(
                  "other_witness",
                  swap("collector/reading/IndexClient", "!searched.contains(copy)", "true")),
              WRONG_INDEX,
              "aSearchedCopyThatLacksAReferrerCannotDeleteALivingObject",
              "RECLAIMED_IN_WINDOW"),
          new Told(
              new Mutant(
                  "resume_refused",
                  swap(
                      "ledger/leader/Orders",
                      "WrongIndexWatch.objectionToResuming(state).orElse(\"\")",
                      "\"\"")),
              WRONG_INDEX,
              "aMissingRowPausesReclaimingUntilTheIndexIsBuiltAgainAndAnOperatorResumes",
              "raise a throwable"),
          new Told(
              new Mutant(
                  "build_again",
                  swap("audit/Audit", "findings.indexMismatches() > 0;", "false;"),
                  swap("audit/NewIndexAudit", "findings.indexMismatches() == 0 ||", "true ||")),
              WRONG_INDEX,
              "aBuildThatFailsItsAuditIsMadeAgainAndNeverCountsAsBuilt",
              "no build began"),
          new Told(
              new Mutant(
                  "old_findings",
                  never(
                      "ledger/leader/reclaim/WrongIndexWatch",
                      "MISMATCHES.matcher(findings).find()")),
              WRONG_INDEX,
              "anIndexThatAnAuditOfTheFirstReleaseFoundWrongIsBuiltAgainBeforeAnythingGoes",
              "Expected size: 1"),
          new Told(
              new Mutant(
                  "backdated_ticket",
                  swap("gateway/OrderForwarder", "stalls.earliestSentMs()", "loop.millis()")),
              "operator.OrderStoriesTest",
              "aHoldThatWaitedInAFrozenGatewayDoesNotUndoItsRelease",
              "holds that came back"),
          new Told(
              new Mutant(
                  "window_stops",
                  swap("ledger/leader/window/Timekeeper", "runs && ranAtLastTick", "true")),
              "failure.OutageStoriesTest",
              "anUploadOutlivesAnOutageOfEveryGateway",
              "to contain exactly"),
          new Told(
              new Mutant(
                  "save_before_punch",
                  swap(
                      VISIT,
                      "replica.awaitSaved(); segments.awaitOffloaded();",
                      "segments.awaitOffloaded();")),
              "space.PunchStoriesTest",
              "bodiesThatWereMovedSurviveACrashAtThePunchOfTheirOldPlace",
              "damaged reads"),
          new Told(
              new Mutant("mark_before_move", never(VISIT, "!markSaved")),
              PLANS,
              "aCrashInTheMiddleOfAnEarlyMoveLeavesNoBytesBehind",
              "bytes on disk"),
          new Told(
              new Mutant(
                  "wipe_unowned", drop(VISIT, "wipe.addUnowned(space.outsideAreas(segment));")),
              PLANS,
              "aCrashJustAfterAnEarlyMoveLeavesNoBytesBehind",
              "bytes on disk"),
          new Told(
              new Mutant(
                  "one_owner_of_an_area",
                  drop(
                      VISIT,
                      "roomForAreas.put(segment, room.without(Ranges.of(room.start(i), end)));")),
              PLANS,
              "theSpaceIsBackASecondAfterTheWindowAndNothingMovesThen",
              "damaged reads"),
          new Told(
              new Mutant(
                  "spares_before_freeing",
                  swap("store/freeing/Plan", "hasFoundAll() && hasExcludedAll()", "hasFoundAll()")),
              PLANS,
              "whatIsRescuedAtTheLastMomentKeepsItsBody",
              "damaged reads"),
          new Told(
              new Mutant(
                  "spare_old_versions",
                  drop(PLANNER, "contents.oldVersions().addAddresses(ids[next], addresses);")),
              PLANS,
              "aMemberThatIsRewrittenKeepsItsOldVersionForAWindow",
              "damaged reads"),
          new Told(
              new Mutant(
                  "doomed_file_in_use",
                  swap(
                      "store/segments/RegionMap",
                      "&& outsideAreas(segment).bytes() == SegmentFiles.SEGMENT_BYTES",
                      "")),
              PLANS,
              "whatIsRescuedAtTheLastMomentKeepsItsBody",
              "damaged reads"),
          new Told(
              new Mutant(
                  "free_after_execute",
                  swap(
                      "store/freeing/Plan",
                      "isExecuted() && hasFoundAll() && hasExcludedAll()",
                      "hasFoundAll() && hasExcludedAll() && nextRegion > 2")),
              PLANS,
              "theSpaceIsBackASecondAfterTheWindowAndNothingMovesThen",
              "damaged reads"),
          new Told(
              new Mutant("check_new_copy", drop(FILLER, "contents.damage().checkNewCopy();")),
              COPIES,
              "aBodyThatDidNotReachItsDiskWholeIsMendedBeforeItCounts",
              "repairs"),
          new Told(
              new Mutant("seal_unlinks", never(SWEEPS, "anySealed(write.undo().middle())")),
              "sweep.SealStoriesTest",
              "aCommitThatUnlinksASealedObjectWaits",
              "the wait of an unlink"),
          new Told(
              new Mutant(
                  "drain_mark", drop("replica/DrainMark", "set = !disk.list(FOLDER).isEmpty();")),
              "operator.OrderStoriesTest",
              "aDrainedStoreIsNotFilledAgainUntilItsFolderIsEmptied",
              "copies on the drained store"),
          new Told(
              new Mutant(
                  "newest_evidence", never(GATE, "execute.evidenceAt() != set.newestRecord()")),
              "sweep.SealStoriesTest",
              "aLateExecuteDeletesNothingUnderALaterSeal",
              "reachable"),
          new Told(
              new Mutant(
                  "confirmed_leader", drop("ledger/leader/ReadAnswers", "leadership.confirm();")),
              "api.CommitPathStoriesTest",
              "aDeposedLeaderThatIsUnawareGivesReadersNoPosition",
              "to raise a throwable"),
          new Told(
              new Mutant("stale_seal", never(GATE, "after != sweep.set.newestRecord()")),
              "sweep.SealStoriesTest",
              "aLateRepeatOfASealHoldsUpNoCommit",
              "the wait of a re-link"),
          new Told(
              new Mutant(
                  "copy_skips_the_dead",
                  swap(FILLER, "!replica.reclaimed().contains(item.id()) &&", "")),
              COPIES,
              "bothPeersSendAndFreeSpaceMeanwhileAndWhatDiesOnTheWayIsErased",
              "to be erased"),
          new Told(
              new Mutant(
                  "copy_keeps_the_newer",
                  swap(FILLER, "&& (had == null || had.version() < version.version())", "")),
              COPIES,
              "itHasEveryVersionInsideTheWindowAndLosesThemOnTime",
              "WRONG_ANSWER"),
          new Told(
              new Mutant(
                  "copied_versions_pruned",
                  swap(
                      "store/objects/OldVersions",
                      "queueFor(version).addCopied(put(version, false));",
                      "put(version, false);")),
              COPIES,
              "itHasEveryVersionInsideTheWindowAndLosesThemOnTime",
              "live bytes"),
          new Told(
              new Mutant(
                  "peer_has_caught_up",
                  swap(FILLER, "long need = replica.position();", "long need = filling.start();")),
              COPIES,
              "peersThatLagBehindItDoNotCostItAVersion",
              "WRONG_ANSWER"),
          new Told(
              new Mutant(
                  "copy_has_caught_up", drop(FILLER, "replica.awaitPosition(position.tid());")),
              COPIES,
              "itIsNotWholeBeforeItIsAsFarInTheLogAsItsPeersWere",
              "finished copies"),
          new Told(
              new Mutant(
                  "unfinished_is_silent",
                  swap(REPLICA, "!stillBehind && isWhole()", "!stillBehind")),
              COPIES,
              "itAnswersNothingWhileUnfinishedAndKeepsNoCheckpointFromThen",
              "an unfinished copy answered"),
          new Told(
              new Mutant(
                  "unfinished_has_no_checkpoint",
                  swap(REPLICA, "if (isWhole()) { checkpoints", "if (true) { checkpoints")),
              COPIES,
              "itAnswersNothingWhileUnfinishedAndKeepsNoCheckpointFromThen",
              "a partial checkpoint was kept"),
          new Told(
              new Mutant(
                  "unfinished_is_not_salvaged",
                  swap(
                      "replica/partition/generation/Generation",
                      "Opened::hasWholeRows",
                      "_ -> true")),
              COPIES,
              "theOldCopyIsWhatSalvageSeesAndComesBackIfThePeersGo",
              "the salvaged position"),
          new Told(
              new Mutant(
                  "export_ends_in_its_window",
                  swap("transfer/Pass", ".oldestSnapshot() <= tid", "!= null")),
              "operator.ExportStoriesTest",
              "spaceComesBackMeanwhileAndTheExportIsOneMomentThoughEveryStoreRestarts",
              "in the export"),
          new Told(
              new Mutant("export_takes_a_hold", drop("transfer/Passes", "hold.take();")),
              "operator.ExportStoriesTest",
              "ifEveryPassOutlastsTheWindowTheLastIsHeldAndTheStatusNamesIt",
              "the export has ended"),
          new Told(
              new Mutant(
                  "evacuate_only_the_newest",
                  swap("store/freeing/Evacuation", "&& isStillTheNewest(header)", "")),
              "space.ChurnStoriesTest",
              "thoseRewrittenDuringAnyOfSeveralReadsKeepTheirNewVersions",
              "WRONG_ANSWER"),
          new Told(
              new Mutant(
                  "evacuate_no_member",
                  swap("store/freeing/Evacuation", "set.condemned().contains(id)", "false")),
              "space.ChurnStoriesTest",
              "oneThatAPlanHasFoundStaysWhereItIsAndIsErasedOnTime",
              "live bytes"),
          new Told(
              new Mutant(
                  "fsync_after_punch", swap("store/freeing/Wipe", "files.file(file).sync()", "{}")),
              "space.PunchStoriesTest",
              "spaceThatHasComeBackStaysSoAfterAPowerCut",
              "bytes on disk"),
          new Told(
              new Mutant(
                  "reclaimed_stays_reclaimed",
                  swap(RECENT, "wasReclaimed(id) ? appended", "wasReclaimed(id) ? end")),
              "api.ReadStoriesTest",
              "anObjectThatReadAsReclaimedStaysSoWhileTheLeaderLags",
              "shows as PRESENT"),
          new Told(
              new Mutant(
                  "many_stay_reclaimed",
                  swap("gateway/NewestPosition", "end.appended()", "end.newest().position()")),
              "api.ReadStoriesTest",
              "manyObjectsThatReadAsReclaimedStaySoWhileTheLeaderLags",
              "shows as PRESENT"));

  private ToldMutants() {}
}
