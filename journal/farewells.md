# A clean restart in a bare majority

**Problem.** With two of five members dead, or one of three, restarting a survivor stopped reads and commits until a dead one ran again. [The restart rule](restart-rule.md) wants either a leader that commits without the member, or a majority after one disk is set aside. A bare majority has neither.

The caution is real. The survivors cannot tell a dead member from one that is cut off, so the restarted one may have committed with those two, and then got an old disk.

| option | verdict |
| --- | --- |
| A mark on disk at a clean stop | A copy of a stopped node's disk has the mark too |
| A token in `/dev/shm`, or the boot id | It does not outlast a reboot, which is the usual reason for a restart |
| Trust the disk if the restart was quick | Safety would rest on clocks |
| Remove the dead members first | It works now, but the operator must think of it |
| **Leave the member's last term and position in the memory of the others** | Chosen |

A member that is told to stop shuts its gate, and gives its term and its log's end to **keepers**, who are a majority together with it. On its return it takes those as its admission, whatever its disk holds. It still catches up before it votes for a shorter log.

## Why an old farewell cannot be used

It must end at the member's next admission, even one that the keepers had no part in.

- Admission by farewell claims it from every keeper, and each answers only the first life that asks. Two halves of the keepers can therefore not admit two lives.
- Comparing logs fences a majority, and a keeper forgets farewells at any fence.
- A leader that vouches now also sends a fence of term 0, which raises nothing, and needs a majority's answers. Releases without farewells do not, so none is left before cluster version 6.
- A farewell that is delayed could arrive after all that. So it counts only once a second message has sealed it, and that is sent only to those that answered the first.
- It names the list's version, since the majorities of two distant lists need not meet.

We first planned a token on the member's disk against late messages. The second message does that work, and lets even an emptied member return.

## Evidence

The model's random histories include clean stops, half of them followed by a bad disk where that is allowed. Without the vouching leader's fence, or with a farewell that can be claimed twice, one story of `RareHistoriesTest` fails each time.
On Ratis, each of three survivors of five is restarted in turn. On processes, `restart-in-bare-majority` stopped commits for 9.2 s, in which a node started on four crowded cores, and broke no promise.

**What is left.** A member that is killed leaves no farewell, and a keeper that restarts has lost it. Commits then stop as before. We see no way to do better without trusting a clock or the disk.
