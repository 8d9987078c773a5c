# Fibers on single-threaded loops

**Problem.** The simulator must replay the real deciding code from a seed, so that code cannot own threads. But most of
it is a sequence of waits: a sweep reads, condemns, seals, reads again and executes; a gateway validates, proposes and
validates again. The executable model of the protocol is written as generators, and is short because of it.

| option | replays from a seed | reads as the protocol does | cost |
| --- | --- | --- | --- |
| A state machine for each activity | yes | no: each wait is a state and a message case | none |
| `CompletableFuture` chains on a loop | yes | loops and `try` become recursion, and an exception that nobody joins vanishes, where we want the node to stop | none |
| Virtual threads | no: the JDK schedules them, and a custom scheduler is internal too | yes | locks on all shared state |
| `jdk.internal.vm.Continuation`, resumed by the loop | yes | yes | one internal class, an `--add-exports` flag, and no `--release` at compile time |

**Choice.** Continuations, confined to `runtime/Fiber`. Only this option was built; the others were rejected by
reasoning, not by measurement.

**What it costs.** The launcher insists on JDK 25, and a new JDK needs a look at that one class. A wait looks like a
call, so a reader has to know that state can change across it: methods that wait say "In a fiber", and the ledger's
admission is written so that nothing waits between its last check and its append.

**A side benefit.** A fiber resumes only through its loop. Wrapping the loop therefore cancels every fiber of a closed
replica, or of a crashed simulated machine, with no cancellation code in them.
