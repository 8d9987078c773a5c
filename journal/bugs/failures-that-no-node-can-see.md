# Two failures that no node can see

Both were found by models that read the documents. No node can detect either, and `UnnoticedStoriesTest` has a test of each that is expected to fail. None of the options in the tables was built.

## Every disk goes back to an older copy

The cluster does not pause, so it reclaims orphans that only the lost commits had linked again. The copy itself still has them.

Take two histories. In one, all machines lose power at some moment, and start a day later. In the other, their disks are copied at that moment, the cluster runs for a day, and the copies are put back.
Every node then reads the same bytes and the same clock, so it does the same in both. In the first it must reclaim with no operator. Only something outside the disks could tell them apart:

| option | why not |
| --- | --- |
| Pause after every restart of all members | Each power cut would stop reclaiming until an operator came |
| Note the files' inodes or times of birth | It sees `cp`, but not a snapshot of a volume or a machine, and it pauses after each harmless move |
| Pause when a client shows a TID of the lost history | No such client need call before the window ends, and any application could then stop reclaiming |

The operator knows, so `up` and `node` take `--restored`. A ledger member that has it logs a pause in its term's first batch, unless it has seen the log grow since it started. That is the test by which it already skips ids, so a later election does not pause again.
The only member of a ledger never passes that test, so it paused again in each term. An independent tester (a model) found that, and a member now forgets the flag once its pause is in the log.
Running `pause` after the start was a race with orphans that were already due. `disksThatAllGoBackAndAreStartedAsRestoredKeepWhatALostCommitHadLinked` failed without the pause.

## A short outage, or one between clients and gateways

That time counts toward windows, and no program can leave all of it out.

Take a run with no fault, in which an orphan is reclaimed and no client calls. Cut the clients off from the gateways for the whole of it. No node sends or gets another message, so the orphan is reclaimed again, though nobody could link it.
The same goes for the links between nodes. The first run has finitely many messages, so cut each link whenever none is on its way. Every node again sees the same. Faster probes only make such outages shorter.

What can be done is to bound each outage that goes unseen between nodes, which is about 3 s. A re-link that is sent during one is slow, and its client repeats it.
Taking back each slow probe [all but stopped the clock](window-ends-in-an-unnoticed-outage.md) in an earlier form. [Stores that answer and get no log](window-ran-while-stores-got-no-log.md) were a visible case, and are fixed.

## A fast clock

If every node's clock runs fast alike, as on one machine, the nodes see only slower hardware. If only the leader's does, [it now learns that from the other members](fast-leader-shortened-windows.md).
