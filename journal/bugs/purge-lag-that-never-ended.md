# The purge lag grew for ever, with nothing left to purge

- **Found by** `ScenarioTest`, in a crowded run of the whole suite. The status said for half an hour that the promise was not being kept.
- **The wrong guess** was a stuck judge. But the lag outlived a rebuild of the index, and a later scenario reclaimed all its orphans. That left the stores. Two clusters that repeated those scenarios for about ten minutes did not show it again.
- **Cause, by reading.** While the judge is behind the window, or under a pause, expired versions wait for a review. One that arrived while a review waited for its turn was noted for the next review, and freed by this one.
  With the queue empty, no next review came, and the note dated the lag. A test with slow turns showed it: 56 s after a minute's rest. That run's logs were lost, so it is the likely cause and not a proven one.
- **Fix.** An empty queue has no lag.
- **The kind.** No random seed looked at the purge lag. Each now ends by waiting until it shows that all earlier work is done. A benchmark's failed wait prints the whole status, where it printed one sentence.
- **Test.** `ErasureTest.noLagStaysAfterTheLastVersionArrivedDuringTheReviewThatFreedIt`.
