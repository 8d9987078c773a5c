# Changing the ledger's members

**Problem.** The number of members was fixed when a database was made. A site that began with one could never have three, and two dead members of five could not be written off.
Raft's joint consensus is in Ratis. The hard part is ours: [the restart rule](restart-rule.md) lets any one disk come back as an old copy, and an old copy now also holds an old list.

## Where the list lives

| option | verdict |
| --- | --- |
| A file beside Ratis's log, written as lists commit | A member that copies the leader's state must get the list with it. A crash between the two writes leaves a new log with an old list |
| The topology alone, with Ratis restarted on each change | Ratis takes its configuration from its log whatever it is told, and the topology trails that |
| **Ratis's configuration entries, and the last committed one in the ledger's saved state** | Chosen. It is saved and copied atomically with everything else |

An order only puts the wanted list into the topology. Whoever leads drives Ratis to it, so a change outlasts kills, and a leader that is to go hands over first.
A ledger that never changed is as before: seats by position, and addresses from the settings. A newcomer's seat is a hash of its address, so it knows its name in Raft before anybody answers, and no seat ever has two addresses.

## The rule under changing lists

A shut member asks its seeds, takes the list from the newest log that answers, asks that list's members, and repeats until nobody new is named. It then needs what it always did, under that list, and under both while a change is open.
Any commit that the newest log lacks needed a majority of that list or of one next to it, and lists differ by one member, so the sound members that answered meet it.

Three things in Ratis were in the way.

- **A log from when the member was alone wins its election without a message,** so the gate never sees it. That also happens to a wiped founder halfway through replaying the log. `Candidacy` keeps elections paused until the member is proven.
- **It refuses a vote to a candidate that its own log does not list.** With two members and one rolled back, nobody could ever win. The gate gives such a vote under the voter's own name.
- **A leader elected during a change goes straight to the new list.** We had meant to accept half of an even list as evidence, since half meets every majority. It does not meet the next list's, so four members need all four to compare.

**A member that was once alone** cannot be outvoted, since its old disk needs nobody. It runs alone only if every address in its `--ledgers` answers, and after listening for a second, in which the others announce their list.
Nodes that know of the change also refuse a founder that counts one member.

## Evidence

`RestartRuleTest`'s model Raft now changes its members as Ratis does. Each history has 120 steps among six nodes, with about 80 attempts at a change, stale or shuffled seeds, and disks rolled back to any earlier time.
In half of them disks also go bad in the middle of changes, and only safety is required. `RareHistoriesTest` scripts what chance seldom lines up, and `MemberChangeTest` runs the main stories on Ratis.

| part removed | scripted stories that fail |
| --- | --- |
| Following the newest log's list | 2 |
| A lone member's wait for its seeds | 1 |
| Its second of listening | 1, once that story kept the leader's entries away. Before, they had arrived first and hidden the fault |

Of 3,000 random histories with changes, none lost a commit, and one ended stuck. After its fix, 700 with changes and 1,400 without all passed.

On processes, `winnow chaos --ledgers 1 --faults resize-ledger --rate 100` grew one member to five and shrank it to three, with a kill during each of the six changes. No promise was broken in 13,828 commits.
Commits stood still for 10.2 s at most, as they must when the only member, or one of two, is killed and restarted on four crowded cores.
Without kills, at about 90 commits a second, the longest gaps were 0.07 and 0.08 s for adding a fourth and a fifth member, against 0.06 s before. Removing the leader gave 0.7 and 0.6 s. Each is one run, and far below the real rate.

That fault run also undid a wrong idea. The leader first waited two seconds for a newcomer to open its log, and then refused. By then the client had repeated the order through another gateway, and got a conflict.
An order for a node that sends heartbeats is now accepted at once, and the status says what it waits for.

The first 300 histories lost nothing, but six ended stuck. In five, a disk was wiped while a newcomer was not yet proven, which is two bad disks. A change is now refused while any other member that answers is unproven.
Seed 680 then showed a node that stayed in its old seat, since the model did not check seats as the gate does. Reading it found a real fault: a log that ends in an abandoned change outranked the next invitation.

## Limits

- At first a disk could go bad only once the last change was complete, and a removal could leave no leader. [Both were fixed later](bugs/a-removal-left-no-leader.md).
- A founder's disk from when it was alone, with settings as old, leads by itself if no other member reaches it within a second. Nothing on that machine could tell. It [gives way](bugs/once-lone-member-undid-commits.md) once one does. The status names members whose settings would allow it.
- Once the list has changed, the log holds the addresses. A member then moves by being added and removed, so all cannot move at once.
