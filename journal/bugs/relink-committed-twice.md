# One `relink` committed twice, and undid a newer detach

- **Found by** an independent tester (a model).
- **How it showed.** The Java client moved from a frozen gateway to another. After the application had unlinked the object again, the first gateway thawed and linked it back.
- **Cause.** Each gateway made a random request id for each attempt.
- **Fix.** A relink takes a ticket, which the Java client and the command bring. Its commit has a request id made from that, so the ledger lets one attempt through. A ticket older than 8 minutes is refused, since the ledger forgets request ids after 10.
- **Test.** `OperatorCommandsTest.aLateAttemptOfARelinkDoesNotUndoANewerDetach`.

A relink that finds the reference already there commits nothing, so nothing records its ticket. [A later fix](late-relink-undid-a-later-detach.md) covers that.
