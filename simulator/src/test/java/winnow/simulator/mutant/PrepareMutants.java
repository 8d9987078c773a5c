package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.GATE;
import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules of commits in two steps. */
final class PrepareMutants {
  private static final String ADMISSION = "ledger/leader/commit/Admission";
  private static final String HOLDERS = "ledger/leader/commit/LockHolders";
  private static final String LOCKS = "ledger/leader/commit/Locks";
  private static final String ATTEMPT = "ledger/leader/commit/LockAttempt";
  private static final String OUTCOMES = "ledger/leader/commit/PreparedOutcomes";
  private static final String RECORDS = "ledger/state/PreparedRecords";
  private static final String PURPOSE = "gateway/commit/Purpose";
  private static final String STORIES = "api.PrepareStoriesTest";

  static final List<Mutant> SEEDED =
      List.of(
          new Mutant("prepared_spared", drop(GATE, "spare(sweep, prepared);")),
          new Mutant(
              "prepared_links_kept",
              drop(PURPOSE, "kept.addElements(kept.size(), proposal.linked());")),
          new Mutant(
              "prepared_objects_kept",
              swap(PURPOSE, "new LongArrayList(proposal.expected())", "new LongArrayList()")),
          new Mutant(
              "prepared_locks_commits",
              swap(ATTEMPT, "holders.areFree(proposal.expected(), written)", "true")),
          new Mutant(
              "prepared_locks_checks", swap(LOCKS, "writes || place.writes()", "place.writes()")),
          new Mutant(
              "prepared_taken_over",
              swap(HOLDERS, "state.prepared().all()", "List.<PreparedRecords.Open>of()")),
          new Mutant(
              "prepared_saved",
              drop(
                  "ledger/state/LedgerTable",
                  "state.prepared().save(state.clockMs(), rows::add);")),
          new Mutant(
              "prepared_abort_bars",
              drop("ledger/state/LedgerState", "requests.add(abort, position);")),
          new Mutant(
              "prepared_takes_no_new_part",
              swap("ledger/leader/commit/Staging", "|| mayHaveHad(key, tid)", "|| tid > 0")),
          new Mutant("prepared_lease_ends", drop("ledger/leader/Leader", "prepared.expire();")),
          new Mutant(
              "prepared_lease_not_shortened",
              swap(HOLDERS, "Math.max(untilMs, Math.min", "Math.max(0, Math.min")),
          new Mutant(
              "prepared_lease_from_now",
              swap(
                  "ledger/leader/window/Timekeeper",
                  "return tickedToMs +",
                  "return state.clockMs() +")),
          new Mutant(
              "prepared_finish_bars",
              swap(
                  OUTCOMES,
                  "return abort(request, call.after());",
                  "return new CommitCalls.Aborted();")),
          new Mutant("prepared_id_taken", swap(ADMISSION, "&& holders.find(key).isEmpty()", "")));

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant(
                  "prepared_after_seal",
                  never(ADMISSION, "sweeps.awaitSealChange(prepare.kept())")),
              "sweep.SealStoriesTest",
              "aTransactionThatChecksASealedObjectWaitsToBePrepared",
              "the wait of a prepare"),
          new Told(
              new Mutant(
                  "prepared_unlinks_kept",
                  drop(PURPOSE, "kept.addElements(kept.size(), write.undo().middle());")),
              "sweep.SealStoriesTest",
              "whatAPreparedTransactionUnlinksIsSparedBeforeTheSeal",
              "the sealed objects"),
          new Told(
              new Mutant(
                  "prepared_renewal_saved",
                  swap(RECORDS, "summary.untilMs()[open.size()]", "record.untilMs()")),
              STORIES,
              "aPreparedTransactionAndItsRenewalOutliveLogCutsRestartsAndStateCopies",
              "aborted unasked"),
          new Told(
              new Mutant(
                  "prepared_five_minutes",
                  swap(HOLDERS, "sinceMs + paused + Api.MAX_LEASE_MS", "Long.MAX_VALUE")),
              STORIES,
              "renewalsEndAfterFiveMinutes",
              "overdraws"),
          new Told(
              new Mutant(
                  "prepared_erased",
                  drop(
                      "ledger/state/RowErasure",
                      "loop.awaitOffloaded(() -> table.compact(from, to));")),
              STORIES,
              "theBodiesOfAnAbortedTransactionLeaveTheLedgersTablesAlsoAfterARestart",
              "the ledger's files"),
          new Told(
              new Mutant(
                  "prepared_fair",
                  swap(
                      LOCKS,
                      "writes || place.writes()",
                      "(writes || place.writes()) && place.claim().granted == place.claim().ids.length")),
              STORIES,
              "checkersShareALockButDoNotPassAWriterThatWaits",
              "the late checker"),
          new Told(
              new Mutant(
                  "prepared_wait_is_final",
                  swap(
                      ADMISSION,
                      "refusing(key, undated, Ground.LOCKED, new CommitCalls.Locked(locks.claim().awaitedIds()))",
                      "new CommitCalls.Locked(locks.claim().awaitedIds())")),
              STORIES,
              "aCommitThatHasWaitedTooLongIsRefusedForGood",
              "was refused, and commits"),
          new Told(
              new Mutant(
                  "prepared_room",
                  swap("ledger/leader/commit/DiskRoom", "admitted + reserved +", "admitted +")),
              STORIES,
              "othersLeaveAPreparedTransactionItsRoomOnTheDisks",
              "reserved room"),
          new Told(
              new Mutant(
                  "prepared_place_saved",
                  drop(ATTEMPT, "room.savePlace(proposal.commit().request(), own);")),
              "api.LockWaitStoriesTest",
              "aRequestThatIsTooLargeToWaitKeepsItsPlaceWhileItIsRepeated",
              "the late checker"),
          new Told(
              new Mutant(
                  "validated_parts_kept",
                  drop(HOLDERS, "own.addAll(set.membersAmong(inParts.get(request).kept()));")),
              "api.LargeTransactionStoriesTest",
              "whatAValidatedPartLinksIsKeptAlsoUnderTheNextLeader",
              "needs them"),
          new Told(
              new Mutant(
                  "no_catching_up_inside_a_commit",
                  never("store/Store", "rows.get(INSIDE_A_COMMIT) != null")),
              "api.LargeTransactionStoriesTest",
              "aStoreThatStopsBetweenTwoPartsAndFindsTheLogCutIsCopiedAnew",
              "caught up in place"),
          new Told(
              new Mutant(
                  "staged_saved",
                  drop(
                      "ledger/state/LedgerTable",
                      "state.staged().save(state.clockMs(), state.history(), cutThrough, rows::add);")),
              "api.PartStoriesTest",
              "partsReferToEachOtherAndOutliveLogCutsStateCopiesAndRestarts",
              "was not staged"),
          new Told(
              new Mutant(
                  "staged_lease_ends",
                  drop("ledger/leader/Leader", "staging.expire(state.clockMs());")),
              "api.PartStoriesTest",
              "abandonedPartsAreAbortedWithTheirLeaseAndErasedAlsoAfterARestart",
              "staged long past its lease"),
          new Told(
              new Mutant("prepared_memory", drop(HOLDERS, "memory.add(holder.weight());")),
              STORIES,
              "preparedTransactionsTakeABoundedPartOfTheHeapAlsoAfterAnElection",
              "the prepared transactions"));

  private PrepareMutants() {}
}
