# `explain` gave its advice only if the machine was fast enough

**Found by** a failed run of the whole suite. For the last link of a detached chain of 1,200, the answer named no top and no former parent. The test had been changed to ask until it was lucky.

**Cause.** The walk toward the root takes a round trip a link, and ended after 0.7 s.

**Fix.** `ExplainReader` counts 2,048 round trips, with 64 rows as one more, and looks at no clock. The same graph then gives the same answer on any machine. The gateway waits for it as long as for a preview.

| option | verdict |
| --- | --- |
| A longer time | Still luck, on a longer chain or a busier machine |
| Take the top from the object's mark, without a walk | After a deletion inside the trash that top no longer reaches the object, so the advice would be false |
| Have a partition follow a chain by itself | Helps only consecutive ids, and changes a message |

**Cost.** An answer about a deep object can take several seconds. A walk reads at most about 130,000 rows, however fast the cluster is.

**The fix caused a bug,** which another independent tester (a model) found. With no deadline, 600 questions at once about a detached picture with 150,000 referrers ran a collector out of heap.
The clock had bounded memory too, and we had not seen that. Each walk now waits for its share of the node's memory, and a short one comes first, since it settles most questions. `aFloodOfLongWalksIsTurnedAwayInPart` tests that.

**Tests.** `ExplainTest.aSlowNetworkDoesNotChangeTheAnswerForTheEndOfALongChain` failed before the fix. `OperatorCommandsTest` asks once again.

**The count was too low for chains.** An object over 2,048 steps below its top got no top or former parent, where the same tester saw 0.3.0 name them for a chain of 2,200.
So we took the third option after all. Once a walk has been narrow for 128 trips, a partition adds up to 256 rows along each lead, which count like any rows. `theEndOfAVeryLongChainGetsItsFormerParentToo` failed before.
A chain that changes its partition at every step still ends at 2,048, as does any before the cluster version is 5. The answer then names the commit, which is all that an undo needs.
