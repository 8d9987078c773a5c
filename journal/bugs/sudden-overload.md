# Open: a sudden large overload takes the reclaim lag past a minute

Commits are slowed only once a stage has lost its patience, and the limit then falls by at most 20% a second. All that was admitted meanwhile must still be done.

In `SlowedCommitsStoriesTest` the judge can follow about a tenth of the commits. The lag reaches 130 s within the 150 s that the test runs. At a third it stays under a minute.

**Not tried:** less patience, or a limit that falls at once. Both would slow commits for spikes that do no harm.
