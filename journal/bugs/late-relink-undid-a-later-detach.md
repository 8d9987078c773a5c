# A late `relink` undid a later detach

- **How it showed.** A ticket let only one attempt commit. But an attempt that found the reference in place, or that never arrived, recorded nothing. After the application had linked and deleted the object, a held-up copy linked it again.
- **Cause.** Nothing compared the ticket with the commits after it.
- **Options.** Refusing if the parent is newer than the ticket fails on every busy parent, and misses a detach from another parent. The index knows the last drop, but a relink must work without a collector.
- **Fix.** The ledger lists dropped references for ten minutes. A relink, or an undo of links, is a `CONFLICT` if any object dropped a reference to its target after the ticket. A commit that replaces over 10,000 references counts as dropping everything. The Java client takes a new ticket only after a refusal that came within a second, so a much shared object can still be linked.
- **Test.** `UndoStoriesTest.aLateCallDoesNotUndoALaterDetach`. The simulator's workload also sends late undos, and the oracle checks their commits.

**The first fix had a gap.** The gateway asked and then committed. A drop from another parent in between was not seen, so a gateway that froze just there could still link.
Now the proposal carries the ticket's position, and the leader decides. It reads the history, and meanwhile notes each commit that it admits, so nothing waits between the last check and the append.
Remembering every drop beside the recent writes would have been simpler, but would cost every commit for the sake of a rare call.
`norDoesOneThatIsHeldUpOnItsWayToTheLedger` failed before. `norDoesOneThatArrivesWithTheDetach` fails without the notes.
