# An empty ledger stopped the stores for good

**Found by.** An independent tester (a model).

**How it showed.** With a relay, members that started empty made the stores stop and advise emptying them. They stayed stopped once the right ledger was back.
Without a relay, nodes exited.

**Cause.** A member with no database let a pull or a poll in and held it. It then founded a database, and answered from that. A store that was told it had
diverged never looked again.

**Fix.** `Addressing` checks each request again when it is answered. A stopped store goes on as soon as the topology holds its position.

**Options and costs.** Refusing every caller while a member has no database would have refused the other members, whose questions it must answer. The second
check is a few comparisons.

**Test.** `HistoryStoriesTest.aRequestThatAnEmptyMemberHoldsIsNotAnsweredFromItsNewDatabase`.
