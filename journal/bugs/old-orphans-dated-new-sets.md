# Under a steady load the lag grew, though the orphans went

- **Found by** the run without a limit for [the count's slowness](count-slowed-everyday-sweeps.md), on real processes.
- **How it showed.** At 3,200 commits a second on saturated cores, about 3,000 objects went in a second, but `reclaimLagMs` grew by a second each second from 200 s on. It was 219 s at 436 s.
  In a logged run the lag was 60 s while the queue was 2 s long.
- **Cause.** All that a set releases counts from its oldest top. A new job's search met an old orphan above one of its candidates, and thousands of new orphans took that time. An old job's search also took the newer garbage around it.
  Their survivors were then old too, and enough of them were dead to do the same again. The lag was too high, never too low.
- **Partial fix.** A quick sweep leaves out what fell due over 15 s, and over a third of the age, before or after its middle top, and all that hangs from that (`Tops`). Its own candidates among those get another job.

| option | built | result |
| --- | --- | --- |
| Leave out only tops of another age | yes | New sets got their own time, but old ones still took in newer garbage from below. The lag was 302 s at 475 s |
| Give an old job an old horizon | no | A candidate above that horizon is kept for a turn that it may have had already |
| A due TID for each released reference | no | Only the search knows the tops, and floods hold no edges |

- **What it costs.** A set that is over 15 s late has its members read once more. A job of many ages, as after a long pause under a light load, takes several sweeps. Thorough sweeps still mix ages, and so does [a set under a question or an approval](approved-set-asked-again.md).
- **Test.** `CascadeTest.theLagOfWhatAReleaseQueuesRunsFromTheWindowsEnd`, with an older orphan beside the folder and above it.
- **Still open.** With both changes, under a limit and at 3,900 commits a second, the lag was 52 s at 244 s and 193 s at 466 s, while the queue was about 3 s long.
  New sets had their own time, but a line of old ones went on. We do not know whether those orphans were truly as old, in a tangle that goes one release at a time, or still dated too early. No test shows it.
