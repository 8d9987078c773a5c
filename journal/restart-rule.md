# The restart rule

## The problem

Raft assumes that a member remembers its votes and acknowledgements. Winnow promises to survive the
loss of any one disk, and `up` restarts a member on an emptied folder. With plain Raft: A and B commit
x while C lags, B comes back empty or restored from a snapshot, and B and C elect C. x is gone.

A model Raft on the seeded world (`RestartRuleTest`) lost a commit or elected two leaders in 2,157 of
3,000 histories with three members, and in 465 with five.

## Options

| option | why not |
| --- | --- |
| Treat only an empty folder as suspect | A rolled-back disk looks whole |
| Remove the member and add it under a new id | Needs a leader, so it cannot restart a whole cluster; and nobody knows that a rollback happened |
| Withhold votes until proven, as first designed | With no leader somebody unproven must vote, which needs a second kind of election inside Ratis |
| **Learn a term and a bar, then run plain Raft under them** | Chosen. Ratis needs only a gate in front of it |

## The rule

After a start a member is shut: it sends and answers nothing in Raft. It is admitted with a term, which
it durably adopts, and a *bar*: it neither votes for a log that ends below the bar, nor stands with one.
Its acknowledgements count at once, since each proves that it holds the prefix. It is proven when its
own fsynced log reaches the bar.

**With a leader**, the bar is a fresh entry r that the leader commits while the member is shut. All that
the member once acknowledged and that can still commit lies before r. A forgotten vote is harmless too:
its candidate named its last entry before r existed, so the majority that holds r now refuses it.

**Without one**, the member asks everyone for their terms, fences them at the highest plus one, and takes
the newest log reported after the fence. Enough must answer that a majority is left after setting aside
one disk, or all those visibly empty or damaged. The fence matters only with five: the absent member may
be a leader holding the forgotten acknowledgement, or a candidate holding the forgotten vote. It cannot
be more than one term ahead, because granting a pre-vote raises the voter to the candidate's term.

A fence deposes any leader, so a member compares only while fewer than a majority are proven. "Visibly
empty" is a mark on disk that stays until the member is proven; otherwise a half-refilled member would
look whole after a second restart. The bar is not stored: if the only log that reached it is lost, the
members compare again.

## Evidence

Each history has 60 steps of restarts, whole-cluster restarts, wipes, rollbacks and links slowed by up to
8 s, with at most one bad disk unproven at a time. It must end with every member proven and committing.
Failing histories of 10,000, with each part removed in turn:

| change | 3 members | 5 members | two scripted stories |
| --- | --- | --- | --- |
| none | 0 | 0 | pass |
| a bare majority may compare | 135 | 0 | |
| votes ignore the bar | 63 | 2 | |
| a leader's word replaces the fresh commit | 10 | 0 | |
| never compare again (ends stuck) | 1 | 0 | |
| no fence | 0 | 0 | a commit is lost |
| fence at the highest term, not above it | 0 | 0 | a commit is lost; two leaders in a term |

Random histories are weak with five members: they never lined up the late messages that need the fence,
so `LateMessageTest` scripts them. `LostDiskTest` runs the main stories on real Ratis servers.

## Wrong guesses

- The first version fenced two terms ahead, and refused votes in the admission's term. No history failed
  without either, and going through the argument again showed that the bar and a fence of one imply both.
  They are gone. The table was measured before that, and the final rule again: 0 of 20,000 at each size.
- A forgotten vote seemed to need incarnation numbers on votes. The fresh entry already does that work.

## The price

With three members, one dead plus any restart stops commits until the dead one runs again. An empty
machine at its address is enough, so forced recovery is needed only when two disks are gone.
A clean restart has since been [exempted](farewells.md), and the rule follows [changes of the members](changing-members.md).

## A proven majority that cannot elect

A shut member used to wait for a leader whenever a majority was proven. Then the TLS test, in which one member's Raft port
is unreachable, once found no leader in 90 s. We had no log of it. Our reading of the code was that this member and one other
were proven first, could not elect, and the third waited for them for ever. A shut member now compares logs after 5 s
without a leader, whoever is proven. Comparing was always safe; waiting only spared a running election from the fence.

`RestartRuleTest` now stages just that, and stays stuck without the 5 s rule. The random histories had missed it because
they heal every link before they demand recovery.
