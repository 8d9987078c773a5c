# Bodies in the ledger's log

**Problem.** The log holds every body that is written, and Ratis removes only closed files. It closes one at 4 MB. An idle cluster writes about ten
small ticks a second, and a trial of 0.1.0 still found overwritten bodies there after 13 minutes.

| option | why not, or why |
| --- | --- |
| Smaller files | They would still fill slowly when idle, and under load each new file costs fsyncs on the commit path |
| The leader appends filler until the file is full | It needs no private method, but writes 4 MB on every member each time, ahead of real commits |
| A new term every so often, which also starts a file | Each is an election |
| **Close the file after 10 s, as Ratis does for an entry that does not fit** | Chosen. It needs four private members, which fail at a start if Ratis moves them |

A body now leaves all three members' files within the 42 s that `LogErasureTest` takes with its two starts; on 0.1.0 that test gives up after two minutes.

A member that copies a peer's state also takes the log since the cut, with bodies, into its archive. Those pages went only once the index had passed them, which with the
collectors down is never. They now lose their bodies once the stores have them.

The status cannot know whether a body in the log has died, so it assumes the worst: that the oldest one was replaced as soon as it was written.
