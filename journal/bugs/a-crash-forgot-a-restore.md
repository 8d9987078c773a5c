# One crash made a restored cluster forget to pause

**Found by** an independent tester (a model), who killed one ledger member a second after `up --restored` and started it again with `up`.
It won the election, and nothing was paused. A document that a lost commit had linked was reclaimed, and a revoked token committed. A second `up --restored` was refused, since the other members ran.

**Cause.** The flag was a counter in the memory of each process, and a leader read only its own.

**Fix.** The flag is an empty file beside the member's log, `RestoredMark`.

- `up` and `serve` write it for every member before they start any. `node` writes it as soon as it has its folder.
- After a restore no member has a leader, so each is admitted by comparing logs with the others. It then takes over any mark that it sees. That covers a member which was given an empty folder, or was killed before it could write its own.
- A member deletes its mark once it has applied an entry of a leader that was elected after its start. That leader's first entry holds the pause.
- `up --restored` can be run again while the members that run still have their marks.

| option | why not |
| --- | --- |
| Raise the epoch, which is durable and spreads already | An epoch means that the operator has given up the lost commits. Stores that are ahead would be replaced, and after a restore they may hold the only copy |
| A line in the member's file | 0.5.0 would take the file for damaged, so there would be no way back before finalizing |
| The leader asks the others before its first record | It cannot tell a silent member from an older program, so it would either wait for ever or go on without an answer |
| Keep the mark until a leader has paused for this very member | A member that starts a day late would suspend every token again, after the operator had reinstated them |

**Cost.** Members tell each other of the mark only from cluster version 7. Before that, each goes by its own. A member that crashes just after the pause has committed can cause a second one, if it is next elected without having heard from a leader.
A flag that is given to one member while the others have a leader is still dropped: the others lost nothing, or were themselves started without it.

**Tests.** `RestoredFlagTest.itOutlastsAStartThatFails` on processes, `RestoredMarkTest` on Ratis, and `UnnoticedStoriesTest.alsoIfTheMembersCrashBeforeTheFirstElection`.
