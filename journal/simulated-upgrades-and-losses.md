# Upgrades and lost commits in the random simulation

Seeds from 1,000,000 begin at cluster version 4, and finalize in mid-run. Seeds from 2,000,000 go on after a forced recovery that loses commits, aborts and sweeps.

| decision | why | rejected |
| --- | --- | --- |
| The oracle looks away during the stretch that will be lost | It then judges the recovered cluster with all its rules | Teaching each rule to go back |
| These lives have seeds of their own | Some still fail, and other seeds stay as they were | A share of all seeds |
| The recovery is always forced | After a restore of the ledger's folders, kept TIDs with no history may rightly be refused, which the oracle does not know | |

## What they show

- Before finalizing, the ledger cannot be asked which references were dropped. So it refuses a harmless undo of a commit that linked an orphan, and some undos of links. The oracle accepts those two refusals until then. `anUndoThatOnlyPutsAnOrphanBackInTheTrashIsMade` is expected to fail.
- In 2 of 30 seeds with a loss, the status showed a reclaim lag about 2 s below the oracle's. The cause is not known.
- In 6 of 3,000 plain seeds, `GatewaySilence` found a lease lengthened while a gateway was heard. In two of the three traces that were read, a gateway had just been frozen or killed. The check dates a heartbeat by its reply, and the leader by its arrival, which may explain it.
