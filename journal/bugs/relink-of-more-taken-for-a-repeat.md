# A relink of more objects was taken for a repeat

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A relink of A, and then one of A and B with the same ticket, both gave a TID. B stayed detached.
- **Cause.** When `relink` began to take several ids, its request id went on naming only the first.
- **Fix.** It has a hash of them all. A call with other ids is another relink, as one with another parent already was.
- **Test.** `UndoStoriesTest.aRelinkOfMoreObjectsIsNotTakenForARepeatBecauseOfItsTicket`, which failed before.
