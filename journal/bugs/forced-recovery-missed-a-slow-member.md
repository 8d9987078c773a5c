# A forced recovery took a slow member for a missing one

- **Found by** a model, after `ForcedRecoveryTest.theOnlyLogLeft…` had failed once on a crowded machine. That run kept no log, and twelve runs on one starved core passed, so this may not be its cause.
- **How it showed.** If the member with the only log took over 1 s to answer, the command said that no member holds any log, and advised a restore. With five members it could offer to keep an older log.
- **Cause.** The command asked once, from a new process, with the 1 s of the members' own rounds, which they repeat every 50 ms.
- **Fix.** It waits 5 s for each answer, as it did for its last step. No wait can tell slow from dead, so the command still lists who answered before it changes anything.
- **Cost.** With a frozen member the command takes 4 s longer.
- **Test.** `SlowMemberTest`.

On starved cores, an independent tester (a model) later saw the only log's member take over 5 s, and the command advised restoring a backup. It now names the silent members and asks to be run again (`SlowMemberTest.aMemberThatAnswersTooLateIsNamedAndNotGivenUp`).
