# A flapping store or gateway slowed windows far more than it had to

- **Found by** an independent tester (a model). It came with [confirmed windows](window-ends-in-an-unnoticed-outage.md).
- **How it showed.** With the only store stopped for 3.2 s in every 4.7 s, an 8 s window took 70 s, in 19 s of which commits had flowed.
- **Cause.** The first good try after a stall only starts the clock again. The next came a second later, often in the next stall, and so the whole good spell was taken back.
- **Fix.** After 2 s with no confirmation, the leader asks for quick tries for 3 s. What confirms time is unchanged.
- **What it costs.** For those seconds the gateways make up to 500 small calls a second between them. From 500 partitions times gateways on, tries get no quicker.
- **Test.** `ShortOutageStoriesTest.atLeastHalfOfEachShortGoodSpellCounts`. Both cases failed before.
