# A member with an old disk stopped if the others were slow to start

**Found by** `MemberChangeTest` on a crowded machine.

**Cause.** A founder's disk from before a change of members contradicts its corrected `--ledgers`. Only another member's log can show that the settings are right.
The member waited three seconds for that, and then stopped and blamed its settings, even if nobody had answered.

**Fix.** It stops only once every address that it was given has answered, and none knows of a change. Until then it stays shut, and its log says whom it waits for.
The price is that a wrong list with a dead address in it now gives that warning, and no exit.

**Test.** `MemberChangeTest.aMemberWithAnOldListVotesForOneThatItDoesNotList`, whose second member now starts six seconds late.
