# Upgrades and lost commits in the random simulation

Seeds from 1,000,000 begin at cluster version 4, and finalize in mid-run. Seeds from 2,000,000 go on after a forced recovery that loses commits, aborts and sweeps.

| decision | why | rejected |
| --- | --- | --- |
| The oracle looks away during the stretch that will be lost | It then judges the recovered cluster with all its rules | Teaching each rule to go back |
| These lives have seeds of their own | Some still fail, and other seeds stay as they were | A share of all seeds |
| The recovery is always forced | After a restore of the ledger's folders, kept TIDs with no history may rightly be refused, which the oracle does not know | |

## What they show

- Before finalizing, [some undos were refused without need](bugs/undo-refused-before-finalizing.md).

At first 3, 10 and 24 of the first 250 seeds of the three ranges failed, and 8 of 3,000 plain ones.

| symptom | who was wrong | change |
| --- | --- | --- |
| `HIDDEN_LAG` after a loss | [The leader](bugs/lost-history-hid-the-lag.md) | |
| A lease is lengthened while a gateway is heard (2484) | [The leader](bugs/late-heartbeat-silenced-a-node.md) | |
| An undo of links blames a delete that never was (1000099) | [The ledger](bugs/undo-of-links-blamed-a-wide-save.md#the-same-for-a-drop-from-another-parent) | |
| Seed 3000 never ends | The simulator. It preempted work that held the monitor of `DamageNote`, and its only thread then waited for that | Such work locks the disk, and is not preempted |
| An audit has the wrong count (2000115) | The script. It ran in the stretch that the oracle does not see | It waits for the operator's audits |
| A lease is lengthened in 709, 1225, 2032, 2199 and 2226 | The oracle. For a second only repeated or overtaken heartbeats had come, which a dead gateway's can be too | It counts a heartbeat only if its sequence is new to that member |
| No store serves after the recovery. All had two relays | The script. It healed the last store's cut in the instant in which the ledger stopped, and that store took the lost records from a relay, which drops them after 2 s. A real recovery comes later, and refuses if all stores are ahead | The cut lasts 2.1 s longer |
| An acknowledged commit is not in the log (2000141) | The script. A client was still repeating a request when the oracle looked away | It waits for the clients |
| A fetch at a lost TID is answered (3000040) | The script. Its ledger was stopped, restored, started and recovered in 0.8 s, and [a fetch relies on that taking a second](bugs/fetch-answered-at-a-lost-tid.md) | Those 2.1 s pass before the checks |

A relay that was frozen meanwhile [can still pass lost records on](bugs/frozen-relay-passes-on-lost-records.md).
