# Abandoned calls starved the stores' log

**Found by** an independent tester (a model), on real processes. It was [known](trials-of-edits-starved-the-log.md) and had no test.
900 clients each dropped an id from two of 40 lists of a million references, and repeated that when they had no answer. About 40 edits were stored in 98 s. A bystander's small commit waited 199 s, of which 106 came after the last client had gone.
400 callers of `plan-undo`, for a commit of 90,000 writes, stopped commits for 74 s and got no plan.

**Cause.** A loop ran its tasks in the order of their arrival, and applying the log got one step in each turn. A store did not know that a gateway gives up after 5 s, so it worked off every call and every repeat.
Its bound of 256 waiting reads never applied: a trial does not wait once it has begun, so each found the memory free.

**Fix.** [Admission](../admitting-calls.md). A trial that must load a list, and a request for a thousand old versions, run in turns after the log, and are dropped when their time has passed.
A plan needs about a hundred such answers, and would lose one of them in any overload. So a gateway now lets only as many undos run as their commits' sizes allow.

| option | why not |
| --- | --- |
| Make a trial cheaper | That was the last fix. It moves the rate at which this happens |
| Bound the trials | It leaves the plans, and the next call |
| Only drop abandoned calls | Five seconds of calls would still be ahead of each step of the log |

**Tests.** `CostlyCallsTest` counts the costly calls that run between two steps of other work: one, where all 100 did. `CallAdmissionTest` shows the dropping and the order. `EveryCallTest` has both floods.
