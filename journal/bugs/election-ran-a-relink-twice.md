# A relink was stored, and answered with a conflict

- **Found by** an independent tester (a model), in a record of calls.
- **How it showed.** A relink with no ticket met an election. It committed, the application dropped the child, and the answer said that nothing was linked.
- **Cause.** A gateway runs a call again if the term changes during it. Each run made a ticket of its own, and so had another request id.
- **Fix.** One call has one ticket, however often it is run.
- **Test.** `RelinksTest.aCallWithNoTicketThatIsRunAgainGivesItsOwnTid`.
