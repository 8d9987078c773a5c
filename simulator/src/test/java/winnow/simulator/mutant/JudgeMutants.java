package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.COMMIT_APPLIER;
import static winnow.simulator.mutant.Edits.GATE;
import static winnow.simulator.mutant.Edits.INDEX;
import static winnow.simulator.mutant.Edits.JUDGE;
import static winnow.simulator.mutant.Edits.SUSPECT_APPLIER;
import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import java.util.stream.Stream;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules of the judge, its marks and the sweep limit. */
final class JudgeMutants {
  private static final String LARGE = "collector/judge/LargeCommit";
  private static final String PASS = "collector/judge/Pass";
  private static final String DOUBT = "collector/judge/Doubt";
  private static final String RESCUE = "collector/judge/Rescue";
  private static final String RANKING = "collector/judge/Ranking";
  private static final String CELLS = "collector/judge/Cells";
  private static final String SERVICE = "collector/judge/JudgeService";
  private static final String OVERTAKER = "collector/judge/Overtaker";
  private static final String DUE_COMMIT = "collector/judge/DueCommit";
  private static final String READING = "collector/reading/Reading";
  private static final String MARKS = "collector/index/Marks";
  private static final String REVIEW = "collector/limit/QuestionReview";
  private static final String ANCHOR = "collector/search/Anchor";
  private static final String RESEATING = "collector/judge/Reseating";
  private static final String RAISES = "collector/judge/Raises";
  private static final String FALL = "collector/search/Fall";
  private static final String UNSEATED = "judge.ManyUnseatedStoriesTest";
  private static final String STORIES = "judge.JudgeStoriesTest";
  private static final String QUESTIONS = "judge.SweepQuestionStoriesTest";

  static final List<Mutant> SEEDED =
      List.of(
          new Mutant(
              "as_of_rows", swap(READING, "(row.used() > view.lens().asOf() ||", "(false ||")),
          new Mutant(
              "as_of_wide_rows",
              swap(
                  "collector/index/past/PastLinks",
                  "inOne(Page.through(now, other.last()).ids(), other.ids())",
                  "Page.through(now, other.last()).ids()")),
          new Mutant(
              "harmless_until_changed", never(MARKS, "changedSinceUse.containsKey(change.id())")),
          new Mutant("harmless_until_large", never(MARKS, "trash.isInALargeDetach(change.id())")),
          new Mutant("check_the_border", swap(LARGE, "search.border()", "new IdSet()")),
          new Mutant(
              "pieces_saved",
              drop("collector/index/trash/Drafts", "stored.put(key, CODEC.encode(piece));")));

  private static final List<Mutant> BETWEEN_BATCHES =
      List.of(
          new Mutant(
              "read_after_verdict",
              swap(JUDGE, "new Viewpoint(position, position,", "new Viewpoint(tid, position,")),
          new Mutant(
              "behind_the_judge",
              swap(
                  INDEX,
                  "Math.min(replica.time().floor(), marks.judged().through())",
                  "replica.time().floor()")));

  private static final List<Mutant> OF_THE_PASS =
      List.of(
          new Mutant(
              "pass_born_in_trash",
              drop(
                  PASS,
                  "withGained(cell.referents(), (referent, at) -> doubt.spread(cell, referent, at));")),
          new Mutant(
              "pass_asks_new_referrers", drop(PASS, "marked.forEach(this::askNewReferrers);")),
          new Mutant("pass_asks_referrers", drop(PASS, "rescue.askReferrers(cell);")),
          new Mutant("pass_marks_what_lasts", swap(PASS, "gaps[i + 1] > end", "true")),
          new Mutant("pass_counts_the_pasted", never(PASS, "gaps[i + 1] <= end")),
          new Mutant(
              "pass_climbs_again",
              drop(DOUBT, "cells.queue(seat.cell, Times.and(seat.times, times));")),
          new Mutant(
              "pass_seat_is_sure",
              swap(
                  DOUBT,
                  "Times.minus(Times.and(asked, left), top.doubt)",
                  "Times.and(asked, left)")),
          new Mutant("pass_rescue_spreads", drop(RESCUE, "cells.queue(cell, fresh);")),
          new Mutant(
              "pass_rescuer_is_sure", swap(RESCUE, "Times.minus(times, referrer.doubt)", "times")),
          new Mutant("pass_ranks_the_rescued", swap(RANKING, "above.isBelow(own)", "true")),
          new Mutant(
              "pass_ranks_the_path",
              drop(RANKING, "offer(step.cell(), slots.at(++depth), above.cell().id);")),
          new Mutant("pass_seats_at_its_end", swap(RANKING, "Times.has(seat.times, end)", "true")),
          new Mutant(
              "pass_dates_references",
              swap(CELLS, "Times.and(times, referents.timesAt(i))", "times")));

  private static final List<Mutant> ALONE =
      List.of(
          new Mutant(
              "large_born_in_trash",
              drop(SERVICE, "Arrays.stream(change.referents().added()).forEach(doubtful::add);")),
          new Mutant("large_seats_the_revived", drop(LARGE, "settle(revived);")));

  private static final List<Told> SCRIPTED =
      List.of(
          new Told(
              new Mutant("border_rests_on_a_piece", never(SERVICE, "draft.detaches(id, false)")),
              "judge.BorderStoriesTest",
              "everyCollectorChecksAPart",
              "WRONG_VERDICT"),
          new Told(
              new Mutant("stale_support", drop(COMMIT_APPLIER, "hints = hints.withoutSupport();")),
              STORIES,
              "aFormerSupportThatHasMovedUpKeepsNoCycle",
              "COVERAGE"),
          new Told(
              new Mutant(
                  "stale_support_unjudged", drop(MARKS, "forgetLostSupport(change, orphans);")),
              STORIES,
              "norDoesOneThatIsBackBeforeTheJudgeHasLooked",
              "COVERAGE"),
          new Told(
              new Mutant(
                  "created_later",
                  swap(READING, "row.rank().major() <= view.lens().asOf() &&", "")),
              "sweep.ChainStoriesTest",
              "linksThatAreAppendedAfterTheCutAreNotItsOrphans",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "one_chain", swap("model/log/JudgeRecord", "verdict.after() == name", "true")),
              STORIES,
              "aDeposedJudgesLateVerdictChangesNothing",
              "UNCLEAN_AUDIT"),
          new Told(
              new Mutant(
                  "lines_adopt_no_pieces",
                  swap(MARKS, "adopts ? verdict.attempt() : 0", "verdict.attempt()")),
              STORIES,
              "anAttemptThatEndsBeforeItsVerdictUnmarksNothing",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "rows_before_verdict",
                  never(SERVICE, "index.marks().judged().through() > after")),
              STORIES,
              "aBatchGetsNoRowsOnceItsCommitsAreJudged",
              "a late request"),
          new Told(
              new Mutant(
                  "lens_before_verdict",
                  never(READING, "index.marks().judged().through() > view.lens().asOf()")),
              STORIES,
              "norDoesAWalkOnceALaterCommitIs",
              "a late request"),
          new Told(
              new Mutant("overtake_unused", never(DUE_COMMIT, "row.used() > tid")),
              STORIES,
              "anOrphanThatIsInUseDoesNotOvertake",
              "condemned in vain"),
          new Told(
              new Mutant(
                  "spread_acknowledged",
                  swap(
                      "collector/search/spread/Worker",
                      "!hasWork() && outbox.isIdle()",
                      "!hasWork()")),
              "sweep.SpreadSearchStoriesTest",
              "aSearchDoesNotEndWhileABatchIsOnItsWay",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "late_lines",
                  never(SUSPECT_APPLIER, "!marks.of(row).isSetBy(reranks.horizon())")),
              "sweep.RankStoriesTest",
              "aSweepsLineThatComesAfterARelinkIsIgnored",
              "support of lower rank"),
          new Told(
              new Mutant(
                  "lines_only_fall",
                  swap(MARKS, "seat(line, verdict.mayRaise())", "seat(line, true)")),
              "sweep.RankStoriesTest",
              "twoClimbsOfALargeCommitLeaveTheirSharedPathAtTheLowerRank",
              "support of lower rank"),
          new Told(
              new Mutant("fall_rescues", drop(FALL, "dead.removeAll(reached.visited());")),
              UNSEATED,
              "withTheRanksOfTheirBirth",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "fall_unseats_the_rescued",
                  drop(FALL, "findings.unseated.addAll(reached.spared().and(dead));")),
              UNSEATED,
              "withTheRanksOfTheirBirth",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "fall_leaves_a_border", drop(FALL, "findings.unseated.addAll(down.spared());")),
              UNSEATED,
              "whileSupportsAreMended",
              "WRONG_VERDICT"),
          new Told(
              new Mutant("raise_not_onto_itself", never(RAISES, "row.id() == riser.support")),
              UNSEATED,
              "withTheRanksOfTheirBirth",
              "WRONG_VERDICT"),
          new Told(
              new Mutant("raise_takes_what_rests", never(RAISES, "row.referrers()[0] == referrer")),
              UNSEATED,
              "withTheRanksOfTheirBirth",
              "no referrer of lower rank"),
          new Told(
              new Mutant(
                  "raise_conflicts",
                  swap(RESEATING, "!raised.contains(support) && mayMove(raise)", "true")),
              UNSEATED,
              "withTheRanksOfTheirBirth",
              "WRONG_VERDICT"),
          new Told(
              new Mutant("raise_chain_holds", swap(RAISES, "chains.holds(riser.row.id())", "true")),
              UNSEATED,
              "withTheRankOfABuild",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "raise_ends_a_mend", drop("collector/judge/Verdicts", "hasReseated = true;")),
              "index.SupportStoriesTest",
              "aMendBeginsAgainAfterAReseating",
              "has begun again"),
          new Told(
              new Mutant(
                  "support_ranks_lower_in_large",
                  never(SERVICE, "!row.rank().maySupport(resting.rank())")),
              "sweep.RankStoriesTest",
              "aLargeRelinkTakesNoSupportThatRanksHigher",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "suspect_due_with_mark",
                  swap(
                      SUSPECT_APPLIER,
                      "Math.max(row.used(), marks.of(row).commit())",
                      "row.used()")),
              "sweep.RankStoriesTest",
              "aSuspectIsNotLookedAtAgainAndAgainUntilItsDetachIsDue",
              "named as a suspect again"),
          new Told(
              new Mutant(
                  "rerank_era", swap(INDEX, "reranks.position() >= marks.builtAt()", "true")),
              STORIES,
              "aSweepsLineFromBeforeABuildIsIgnored",
              "COVERAGE"),
          new Told(
              new Mutant("judge_is_no_witness", swap(LARGE, "base.copies().asked()", "List.of()")),
              "index.WrongIndexStoriesTest",
              "norCanOneThatOnlyTheJudgeRead",
              "RECLAIMED_IN_WINDOW"),
          new Told(
              new Mutant(
                  "every_mark_waits",
                  swap(
                      ANCHOR,
                      "view.allowance().waits(row.mark().size())",
                      "row.mark().top() == row.id() && view.allowance().waits(row.mark().size())")),
              QUESTIONS,
              "aDeletionInsideADetachedFolderDoesNotSplitTheCount",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant("gate_limit", never(GATE, "close.limitSetAt() < log.limitSetAt()")),
              STORIES,
              "theGateRefusesASetThatWasFoundUnderAHigherLimit",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant("all_tops_back", swap(REVIEW, "objects, topsAreBack)", "objects, true)")),
              QUESTIONS,
              "aRefusalMayRelinkOneTopAfterAnother",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "rest_within_limit",
                  swap("model/message/LimitCalls", "topsAreBack ? left :", "topsAreBack ? 0 :")),
              STORIES,
              "aLargeDeleteInsideASetStillWaitsOnceItsTopIsBack",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "ask_when_lowered",
                  drop(
                      REVIEW,
                      "askEveryPartition(to -> replica.loop().fork(() -> askAboutOlder(to, terms)));")),
              QUESTIONS,
              "aLimitThatIsLoweredDuringAHoldAsksAboutWhatIsDue",
              "to contain exactly"),
          new Told(
              new Mutant(
                  "share_of_before",
                  swap(LARGE, "tid, orphans, before.reachable()", "tid, orphans, reachable")),
              STORIES,
              "exactlyThatShareGoesThoughTheNextCommitLeavesLittle",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "rows_until_judged",
                  swap("collector/purge/Purger", "batch.horizon() <= judged", "true")),
              STORIES,
              "aSmallDeleteOvertakesALongWalkAndIsCountedLater",
              "STUCK"),
          new Told(
              new Mutant(
                  "rows_outlast_their_referrers",
                  swap(
                      "collector/safety/Witness",
                      "overtakers(gone, request.horizon(), index)",
                      "new IdSet()"),
                  swap(
                      OVERTAKER,
                      "goneReferrers(ids, commits.getMax())",
                      "goneReferrers(ids, Long.MAX_VALUE)")),
              "judge.OvertakenRowsStoriesTest",
              "aPictureStaysInTheIndexUntilTheJudgeHasComeToTheLastPageThatShowedIt",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "overtake_within_limit",
                  swap(
                      OVERTAKER,
                      "commit.flood(touched) + agenda.createdBy(tid)",
                      "0 * commit.flood(touched)")),
              STORIES,
              "aCommitThatIsPastTheLimitDoesNotOvertake",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "overtake_share",
                  swap(OVERTAKER, "agenda.createdBy(tid), 0)", "agenda.createdBy(tid), 2_105)")),
              STORIES,
              "norDoesOneThatIsPastAShareOfWhatTheWalkedCommitLeft",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant("path_to_root", swap(DUE_COMMIT, "before.proves(id)", "true")),
              STORIES,
              "aDeleteInsideTheWalkedSetDoesNotOvertake",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "overtake_own_orphans",
                  swap(DUE_COMMIT, "(isNew(id) || referredBefore(parent, id))", "true")),
              STORIES,
              "whatOvertakesTakesNoneOfTheWalkedCommitsOrphans",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "link_into_old_ring",
                  swap(SUSPECT_APPLIER, ": row.hints().withoutSupport();", ": row.hints();")),
              "sweep.RankStoriesTest",
              "soCanOneThatHoldsTooMuchForAPass",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "pass_doubts_without_support", never(DOUBT, "cell.support == Hints.ABSENT")),
              "sweep.RankStoriesTest",
              "aRingThatABuildLeftWithoutSupportsFallsWithItsFolder",
              "WRONG_VERDICT"),
          new Told(
              new Mutant("pass_lowest_offer", swap(RANKING, "rank.isBelow(rankOf(cell))", "true")),
              "judge.PassStoriesTest",
              "aParentThatTwoClimbsLowerEndsBelowBothObjects",
              "COVERAGE"),
          new Told(
              new Mutant(
                  "pass_ends_with_a_row",
                  drop(CELLS, "budget.endWith(cell.knownThrough(), times[0]);")),
              "judge.PassStoriesTest",
              "aDetachBehindMoreChangesThanARowBringsIsSeen",
              "WRONG_VERDICT"),
          new Told(
              new Mutant(
                  "prepared_group_stays", never("collector/sweep/LargeGroups", "isPrepared(id)")),
              "space.EarlySweepStoriesTest",
              "aUseThatReachesAllOfItHasItPreparedAgainForTheLaterWindow",
              "after the window"));

  static final List<Told> TOLD =
      Stream.of(
              byHistories(BETWEEN_BATCHES, "inBatchesAndAlone"),
              byHistories(OF_THE_PASS, "inBatches"),
              byHistories(ALONE, "mostlyAlone"),
              SCRIPTED)
          .flatMap(List::stream)
          .toList();

  private JudgeMutants() {}

  /** As with a seed, any failure counts, since the real code passes the same histories. */
  private static List<Told> byHistories(List<Mutant> mutants, String kind) {
    return mutants.stream()
        .map(it -> new Told(it, "judge.JudgeHistoriesTest", kind, "history"))
        .toList();
  }
}
