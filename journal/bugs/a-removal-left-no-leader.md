# One crash during a change of members left no leader

**Found by** an independent tester (a model), who crashed the leader when only the member that was being removed had the change. Nobody was elected again, with every disk sound, and `force-recovery` said that no force was needed.
[The design](../changing-members.md) knew the same state from a lost disk, and the model of the restart rule was excused from recovering when a disk went bad during a change.

**Cause.** That member had the longest log, so it voted for nobody, and the restart rule made its log the bar for all. But only members of the new list stood for election.
Letting it stand is not enough. Ratis closes a candidate that the new list lacks, and its new leader goes straight to the new list, where Raft would first commit both together.

**Fix.** `OpenChange` has the rules, and the model and Ratis both follow it.

| rule | the history behind it |
| --- | --- |
| A member that leaves stands with both majorities, and takes the change back. The order stands, so the next leader makes the change again | The tester's |
| It is never sent the list that ends its removal | Ratis sends that after an election. If it alone got it, its log was the longest again, and did not name it |
| If a single member stays, the other does not stand, and gets the change only after that one has saved it | See the wrong guesses |
| Between two members and three, an old member that is elected takes the change back | Three to two: the list of two was in one log while the other two members committed. One of those was rolled back, and the two compared their logs without the third |
| A third member gets the change only after both of the two have saved it | It committed with one of them. That one was rolled back, and the two had never heard of it |
| A newcomer's disk counts as whole from its first admission | It was added before it was proven, and all restarted with another disk wiped. That looked like two bad disks, and nobody was admitted |

`CandidateList` shows Ratis the list that is turned around, in memory only. Before the first change it also shows it the founders' present addresses, since one that had moved would not find itself in the old list. The list that a leader takes back keeps the change's number, so lists of one number still differ by one member at most.

| option | why not |
| --- | --- |
| Send the member that leaves nothing that a majority of the others lack | It would not mend a ledger that is stuck already, or one whose leader then loses its disk |
| That member drops the change from its log | It would forget what it has acknowledged, which is a bad disk of its own making |
| A new leader commits both lists first, as Raft says | Ratis builds that entry in a private field's initializer |

**Wrong guesses.** The first fix let any member that leaves stand. The usual 150 histories passed, but 4 of 1,500 others lost commits, all in the same way.
A member left a ledger of two and kept running. The ledger grew again, and the one that had stayed came back empty or old. Those two were a majority of both old lists, and elected the one that had left.

The first rule for a third member also held it back under a leader that had gone straight to the list of three. The second member restarted, and could only be vouched for by a commit that needed the third: 11 of 800 histories stuck. Hence the old members take that change back too.

An independent tester (a model) then found that an addition which had been taken back never ended. Ratis kept its sender for the newcomer, and failed on a second one. `StaleSenders` removes such senders before a change. The model has no senders, so it could not show this.

**Cost.** A change that an election interrupts may be made twice. Growing from two members to three takes one more round trip. A removed member asks for votes in vain until it is stopped.

**Tests.** `RareHistoriesTest` has the histories, and `MemberChangeTest` shows the first, second and fourth rule on Ratis. That a member waits for the others is tested only in the model. The random histories must now recover after a disk goes bad during a change, and disks also go bad in a ledger of two.
Of 5,000 histories from seed 1,200 on, one failed. In seed 3123 with three founders, a disk from when its member was alone led before the other member reached it, which is [that known case](once-lone-member-undid-commits.md).

**What is left.** While two members become one, the disk of the one that stays is already the only one that counts.
