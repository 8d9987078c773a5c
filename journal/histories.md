# A position names its history

A forced recovery, a restored ledger, an import and a newly founded ledger each start another history. Each reader had its own test for that, or
none, and all the tests compared TIDs. That works only while a lost history's TIDs fall into a gap of the new log, and while the test is made after the
answer, not before a wait. [The last section](#the-result) has the result.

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

## The result

**A position names its history, and whoever answers from a position checks that when it answers.** A forced recovery, a ledger that is restored
from an older copy, an import and a newly founded ledger each start another history, and a TID alone cannot tell them apart.

Each leader draws a random id for its term. A position is a TID with that id. The topology lists the last 64 terms and where each ended, and
each copy saves the terms that it has passed.

| who | what it does about another history |
| --- | --- |
| the leader | answers only nodes that know its term, admits only commits that were validated in it, and takes no record from a copy of a lost history |
| a member or relay that serves the log | gives none to a copy whose position it has not passed through. A relay forgets its part of the log once the ledger has been silent for 2 s |
| a copy | answers no caller of another history, and stops once it learns that its own is lost |
| a read `at` a lost TID, and the feed after one | fail with `SNAPSHOT_TOO_OLD`, also if the call was under way. The Java client's cache then empties itself |
| an export | asks the leader, after its last read, whether every position that it read at is kept and no import has come between. It fails otherwise |
| `salvage` | takes one history's copies |

A client that sends a TID with its `history` is judged by that list of terms. A bare TID of a lost history lies in a gap of the log, as a time inside an outage does.
The gap counts as lost if recovery was forced, or once the leader hears from a node that was in it. If a clock was wrong,
the ledger may give lost TIDs again. As soon as the leader hears from a node that saw that history, it jumps past them with a commit that writes
nothing, and every earlier bare TID counts as lost. If no such node is left, a bare TID that was lost cannot be told, so restart the applications after a restore.

A leader that hears of a lost history pauses reclaiming, since holds may be lost too. A ticket or a hold that names a lost TID is refused.

When all members have restarted, the ledger cannot tell whether it was restored. So ids then jump by 1,024 for each microsecond since they last jumped, or by a
random amount if the clock is behind the TIDs. Ids that an application already holds stay good.
