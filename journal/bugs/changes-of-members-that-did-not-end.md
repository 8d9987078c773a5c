# `ledger add` hung on another spelling, and `ledger remove` could not be run again

**Found by** two independent testers (models).

| how it showed | cause | fix |
| --- | --- | --- |
| `ledger add localhost:PORT` of the member `127.0.0.1:PORT` never ended, and the next change was refused | The node answered the leader's check under any name. It refused only the invitation, which comes after the order is logged | The check sends an empty invitation, so the order is refused with the node's own address |
| After Ctrl-C the removal ended by itself. A second `ledger remove --dir` was refused, so the node kept running and stayed in the layout | The ledger refuses to remove what is no member, and the command did its own part only after that order | If the ledger has dropped a node that the folder or the status still knows, the command gives no order and does the rest |
| Read: `ledger add` of a member cancelled the addition of another | It asked for the present members, which is how a change is given up | Adding one that the wanted list has already changes nothing |

Accepting the removal of any address that is no member would have been shorter, but a mistyped one would then exit 0.

**Tests.** `MemberChangeTest.aMemberIsNotAddedAgainUnderAnotherName`, `LedgerTest.addingAMemberAgainLeavesTheAdditionOfAnotherAsItIs`, and the end of `LedgerMembersTest`.
