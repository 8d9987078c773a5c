# A commit that was refused for good could be stored later

**Found by** an independent tester (a model).

**How it showed.** The first attempt at a commit was held up on its way. The repeat was refused: as `DANGLING_REFERENCE`, since it referred to an id that was not yet
created, or as `INVALID`, since it created one that was not yet handed out. Someone then created or allocated that id, and the first attempt arrived and committed.

**Cause.** The gateway refused after a look-up of the request id. Nothing remembered the refusal, and these grounds can pass. So can two more: a `CONFLICT` over a version
that is still in the future, and the ledger's `TOO_LARGE`, once a node has more memory.

**Fix.** Such a refusal is logged before it is given. `RecentRequests` keeps it for the ten minutes, under the request id and the content together, and `Admission` turns that request away.
At first only the first refusal was logged, so a repeat in the tenth minute bound for seconds, as an independent tester (a model) showed. Each is now logged, at most once in 2 s.

| option | why not |
| --- | --- |
| Log every refusal | Ordinary conflicts are frequent, and never pass |
| Remember it in the leader's memory only | An election would forget it |
| Bind the request id alone | A client may mend its commit and keep the id |

**Cost.** A second look-up in memory for each commit, and a small record for each such refusal; neither was timed. A client that creates the missing object must send its commit with a new
`requestId`, since nothing tells that from the late attempt. An attempt that is over ten minutes late is a new request, as it is after a commit.

A small gateway's own `TOO_LARGE` was [covered later](small-gateways-refusal-was-not-final.md).

**Tests.** `RefusalStoriesTest`.
