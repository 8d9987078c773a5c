# A member that was once alone could spoil the ledger's log

**Found by** an independent tester (a model), who asked what happens after the case that [changing the members](../changing-members.md) left open.

**Cause.** A founder comes back with its disk and its `--ledgers` from when it was alone, as from a snapshot of the whole machine. If nobody reaches it within a second, it leads by itself.
Only proven members announced their list, so one that had restarted too did not count. It then stayed proven when the others came, and Raft took its log for one of their own.

- Its next term was the one in which the real ledger had gone on, so different entries had the same term and index.
- After a few starts its term was the highest, and its short log the newest.

**Fix.** Nothing on that machine can prevent the lead, so it is made harmless to the others.

| part | why |
| --- | --- |
| A member that is proven by being alone takes no appends, votes or fences | It has forgotten its promises to the others |
| It is shut again once it hears of a completed change that its log lacks | It then rejoins as any old disk does |
| Members that are not proven announce a completed list too | Such a list was in force, whichever disk holds it |
| A lone member skips a random number of terms at each start, below a million | Two starts of one disk share a term once in a million times |
| Terms leap by 2^34 as a second member is added, and when two members compare logs | The real log outranks some 30,000 starts of the stray one. The second leap covers a kill before the first |

The stray entries are then replaced as after a forced recovery, and reclaiming pauses until an operator resumes it. The leap costs one election, when a ledger grows from one member to two.

**Tests.** `MemberChangeTest.oneThatHasLedUnheardGivesWayToTheOthers` on Ratis, and `RareHistoriesTest.itAlsoHearsOfThemFromOneThatIsNotProven`.
On processes, a stray founder led for 8 s, gave no ids to a gateway that knew better, and was proven again 2 s after it heard of the others.

## While it is cut off from the others

It still leads then, and nodes that restart with the old list take it for a restored ledger. Stores that are ahead stop serving, but one store that had been down was enough to commit, and so was none for a small commit that reads nothing.

| option | built | result |
| --- | --- | --- |
| It asks the stores before it leads | no | A ledger that never had other members would give no status until its stores run, and could not learn their new addresses |
| Stores keep the list's version on their disks | no | It needs a way out for a ledger that is restored on purpose, and a store's position already says as much |
| It leads, but takes no read or commit until half of the stores' copies have served in its term | yes | `StoreWitnesses`. The way out is the usual one, to move a store's folder aside |

The price is that a ledger of one which restarts with two of three stores down takes no reads or commits. The guarantees never promised those.
At first only commits waited. An independent tester (a model) then got old bodies from the one old store, and an `abort` that denied a commit. So the check now guards all of the gateways' calls, and leases stand still.
`OldLedgerStoriesTest.aLoneMemberCommitsNothingWhileMostStoresAreAheadOfIt` failed first. It replaces a test which asked that the member should not lead, which nothing on its machine can decide.

What is left is in [the guarantees](../../docs/guarantees.md#failures-that-are-not-survived). If half of the copies are as old as its disk, the nodes that it reaches look just like a cluster after a power cut. Orders stay open, since `forget-node` may be needed to go on.

## A second attempt

An independent tester (a model) put a whole first machine back from a snapshot, with its ledger member, store and gateway, and cut it off. It gave an old body, and acknowledged a commit that was lost.

**That case has no fix.** Take the snapshot S of a site with one member. In one history the power fails at S, and the machine starts again while its other nodes are down. The guarantees require it to serve.
In the other the ledger grows and commits, and the machine is then put back to S and cut off. Every disk, setting and message that its nodes get is the same in both, so they do the same. Only the time of day differs, and an outage can last as long.
A client that names no TID adds nothing. Waiting for every node that the snapshot knows would break the first history, and would not help `serve`, whose nodes are all on that machine.

The proof covers only nodes that are as old. One that knew of the later members refused the stray leader, and so merely seemed to be down.
A lone leader now asks every node of its topology, and takes no read or commit while one names other members in a history that it lacks (`LaterMembers`). To go back on purpose, restart those nodes.
It costs a lone member's start one round of calls, or a second if a machine is silent. `OldLedgerStoriesTest.norWhileOneNodeKnowsOfLaterMembersThoughEveryStoreIsAsOld` failed first.

An independent tester (a model) then tried that fix, and found three more faults on processes.

| how it showed | fix |
| --- | --- |
| Sound stores deleted every partition. The stray member still served its topology as it gave way, and its version was the higher, being a time of day. It gave those stores nothing, and the one old store had reached their TID | A node that knows changed members ignores a lone member's topology from another history. And a store's check for another history now also covers a copy that is past the topology's TID |
| The leader knew that its disk was old, refused reads, and acknowledged a hold and a revocation | Orders wait too, though still not for the stores |
| Nodes that were added after the snapshot were not asked | They call every member in turn, and such a call now counts as an objection, for as long as the process runs |

`OldLedgerStoriesTest` has a story for each.

## A member that was moved, and founders that were restored

An independent tester (a model) tried those fixes on processes. It could no longer make sound stores delete, and found two more faults, twice each.

| how it showed | cause | fix |
| --- | --- | --- |
| A lone member was moved to another machine, and the first came back from a snapshot. With newer nodes calling it, it gave an old body and took a commit. 0.5.0 does too | A caller objects only if it states more than one member, and these stated one | A caller counts a former member beside the present one, so it states two |
| One of three founders was replaced, and all three were then restored. Running nodes never took their topology, so every call was `UNAVAILABLE` until they restarted. 0.5.0 passes | `Membership` took founders for a lone member, since their list is empty however many they are | A node that doubts a topology asks its leader among how many it leads (`GetElection`) |

Writing the stories showed two relatives.

- Once every node has the new `ledgers`, nobody calls the first machine at all, so it served with no fault of the network. The proof does not cover that, since the others could have called.
  The topology now remembers the last seven members that were once alone, and the leader calls those that have left every 400 ms. A lone member listens for a second before it leads, so it hears in time.
- If the ledger had *grown* before its founders were restored, they refused the running nodes for stating another number. Several founders now let a caller pass that is in the history which they lost.

| option | why not |
| --- | --- |
| Name the members in the envelope, and count the founders in the topology | Neither would work before the upgrade is finalized, nor for a snapshot from before that |
| Count the topology's ledger nodes | It would let in a lone member whose snapshot knows a node that was about to be added, and this guard keeps stores from deleting |
| Take a topology once two ledger nodes serve it | A ledger node that is no member repeats whatever it has heard |
| Stop calling a former member at `forget-node` | The manual has the operator do that at once, and a snapshot comes back later |

**Cost.** The leader dials the address of a once-lone member that was removed for as long as the database lives, whoever has that address by then. Before the upgrade is finalized nothing is remembered, and it calls only until `forget-node`.
A caller from another database raises no objection, so the address can be used again.

**Tests.** In `OldLedgerStoriesTest`, `norIfItHasHandedOverToOneOtherMember` and both cases of `aRunningNodeFollowsFoundersThatAreRestoredFromBeforeAChangeOfMembers` failed first. `LedgerTest.aMemberThatWasOnceAloneIsCalledWithinTheSecondThatItListens` has the leader's part.

## Still open

A gap lies between the proof and the fix. A node that the old disk does not know objects only once it has called, which can take a few seconds.
A newer node that has restarted and reaches no member has no topology. If it is a store, it counts only toward the half, as `norWhileOnlyARestartedStoreIsAheadOfIt` shows. Refusing while any store is ahead would close that only if the store has the old `ledgers` too, since with the new list it refuses every call of the stray leader. Stores would have to keep the list on their disks.

A lone member that was moved and forgotten before the upgrade from 0.5.0 was finalized is not remembered. It hears only from nodes that still have it in their `ledgers`.
