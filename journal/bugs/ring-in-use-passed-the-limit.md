# Saves inside a detached ring let its commit pass the sweep limit

- **Found by** an independent tester (a model).
- **How it showed.** Under a limit of 1,000, one commit dropped a one-way ring of 800 and a folder of 600, and a member of the ring was saved inside the window. All 1,400 went without approval.
- **Cause.** The search kept the ring for its use. The count then followed hints 64 steps backwards round the ring, and took the commit's own top as reachable. So it counted the folder alone.
- **Fix.** Once a commit is counted, `Reachability.prove` decides each of its candidates by a walk of any length.
- **Tried first.** Trusting only a walk that ends at a lower rank than it began. The story still failed: the search lowers the ring from the saved member on, so its ranks fall like a live list's.
- **What it costs.** Only where the limit can bind: a commit that orphans something, and also drops a reference to a live object deep in a list, has that list walked, at a round trip a link. This has not been timed.
- **Since then.** That left a detach of nothing but such rings uncounted. [No walk is trusted any more](count-stops-on-a-long-dead-chain.md), and `prove` has gone.
- **Test.** `SweepQuestionStoriesTest.savesInsideALongRingDoNotSplitTheCount`.
