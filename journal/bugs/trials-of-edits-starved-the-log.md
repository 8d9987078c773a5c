# Trials of edits starved the log

**Found by** an independent tester (a model), with the reproduction script of an earlier bug. 200 clients each edit a list of a million references, which alternate between two ids, and repeat the edit until it is answered.
0.4.0 passed in 143 s. Before this release about six edits committed, and then nothing did for 14 minutes, until we ended the run. No store had died.

**Cause.** A gateway asks a store what an edit would do. Since lists in memory have an index, that trial collected every place of a dropped id and sorted them. With 500,000 places, the sort was about 70% of the lane's samples.
A store then answered about 20 trials a second, and repeats came faster. It serves a call whose caller has given up, so it was still answering them half a minute after the clients had stopped.
We read in the code why the log stood: a loop's turn runs all the tasks that wait, and applying the log gets one step a turn.

**Fix.** A trial only counts an id's places. The script then passed in 166 s.

**Still open.** That raises the rate at which this happens, and does not bound it. A trial that waits for no memory is never turned away, so enough repeated edits of wide lists that are not in memory can still stop commits.
The cure is to drop a call whose caller has given up, or to bound the trials that wait for a lane. Neither was built then. [Both have been since](abandoned-calls-starved-the-stores-log.md).

**Test.** `ListIndexTest` checks the trial's answers. No test shows the stop, since the simulator charges nothing for CPU.
