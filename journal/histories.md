# A position names its history

A forced recovery, a restored ledger, an import and a newly founded ledger each start another history. Each reader had its own test for that, or
none, and all the tests compared TIDs. That works only while a lost history's TIDs fall into a gap of the new log, and while the test is made after the
answer, not before a wait. [The manual](../docs/ledger-recovery.md#histories) has the result.

## Options

| option | why not |
| --- | --- |
| Keep TIDs unique with a saved offset from the wall clock | The clock may jump after the copy was made, and a restored ledger knows nothing of that |
| Start each term at a random TID | Only likely to be unique, and each election would push TIDs further from the time of day |
| Let a new leader wait to hear every node | Every election would pay for it, and a node that is down is not heard |
| Raft's term as the name | A restored ledger counts the same terms again |
| An epoch for each gap of 5 s | An ordinary outage would fail every export and backup that is under way |
| **A random id for each term** | Chosen. Two histories always part where a term begins, so no leader needs to know that it was restored |

## What follows from it

- The term is in the leader's first record, so a copy knows its own from the log alone. It saves its last 64, which lets `salvage` sort copies with no ledger.
- The topology has the same list. Every term now begins with a new topology, and the leader refuses a caller until it has that one. So after any answer from
  the leader, a node can judge a position by itself. The caller fetches the topology from the member that refused, and does not wait for its long poll.
- `Addressing` checks a request before its handler and after. The handlers that wait were where most of these bugs lay.
- A copy refuses a *read* unless it is in the caller's term or short of it. For other requests a later term of the same history will do, since builds and
  audits drop a copy that refuses, and an election should not cost them that.
- Nodes take only a newer topology, and a lost one may be newer by its TID. Heartbeats therefore carry positions, and a leader that hears of a lost
  one outside its gaps jumps past it. It does so with an empty commit, because a read names the last commit, and that TID must not be in doubt.
- An import is no fork: positions before it are real, but objects appear without commits. `Verify` reports it separately.

## Wrong turns

- `PositionsSeen` first kept only the furthest position of each term. An import then went unnoticed, since only the earliest lies before it.
- With a relay, the one store that was not ahead became so: it started, and took the lost records from the relay's tail. A relay now drops its tail after 2 s of silence.
  A store that starts sooner than that may still get them. It then stops like the others.

## Costs

- After an election each node's first call to the leader is refused once, and a topology is fetched. Each election adds a topology to the log.
- Each request carries three more numbers, and a topology and a copy's position up to 64 pairs. None of this was timed.
- A read `at` a number inside a gap of over 5 s is refused, also if the gap was an ordinary outage. No commit ever had such a TID.

## What is left

- A client has only TIDs. If a wrong clock made them repeat and no node of the lost history is ever heard, its TID cannot be told.
- A position from more than 64 terms ago is judged by the gaps alone, as are those that earlier releases saved.
- A restore pauses reclaiming only if some node of the lost history is heard. [Ids](bugs/restored-ledger-gives-ids-again.md) are skipped in any case.
- The oracle knows one history. `HistoryStoriesTest` judges these events itself, over 16 seeds; random seeds do not have them.
