# A full disk refused a link, and still let its target go

- **Found by** an independent tester (a model), on real processes with a small disk, in four ways. [An earlier fix](full-disk-refused-a-link.md) had promised to keep such targets.

| how it showed | cause |
| --- | --- |
| 80,000 pages were cut, and their paste was refused. `keep` answered 200, and all were reclaimed | The index had not judged the cut yet. The ledger dropped all ids that the index could not vouch for if they took over 512 KiB, and answered Done |
| The target of a link in a staged part went after its `prepare` was refused | The gateway reported only the prepare's own writes |
| A paste that also renamed its folder kept nothing | The gateway reported `Propose.linked`, which lists the targets that need a check, and so leaves out what the commit writes |
| With 7% free, a paste of 20 MB was refused, and its target went one window later | The keeping ended with the 5% mark, although another rule had refused the commit |

## Fix

The rule is that a safeguard is durable, or its request fails.

- `RefusedLinkReport.send` takes the targets from the writes themselves, with the objects that they change, and reads the staged parts again, one at a time. If the parts have gone meanwhile, it reports links that were not seen.
- `RefusedLinkKeeper.keep` drops nothing. What does not fit in the list keeps all orphans, as too many known orphans always did. It skips a repeat only if the committed state has all of it. Before, a second refused upload could be answered while the first one's record was still on its way.
- A refusal is logged with the room that it needs, and the disks lack room until they would take that much. If the size is not known, they must have [room for the largest transaction](refusal-of-unknown-size-outlasted-the-full-disk.md). That is so for `keep`, and for every refusal until the upgrade is finalized.

| option | why not |
| --- | --- |
| Fail a `keep` that does not fit | A refused commit has failed already, and its targets would still go |
| Have the ledger keep all targets of the validated parts | It cannot tell orphans from live objects, so any large transaction would keep all orphans for a window |
| Always wait ten minutes, and never ask whether there is room | It is simpler, but after room was made every refused upload would delay all reclaiming by ten minutes |
| Remember the refused size in the leader's memory | An election would end the keeping |

A wrong guess: the first story of a large `keep` passed without the fix. It called before the ledger had seen the collectors go, so we think that a waiting call was sorted after their return. It fails once it waits for that.

- **Cost.** If over 1 MiB of targets are refused while the index is down or behind, no orphan goes until one window after there is room, or after ten minutes. A refused prepare reads its parts once more. Three records have a new field from cluster version 7 on.
- **Tests.** Eight cases of `RefusedLinkStoriesTest` failed first. `RefusedLinksTest` has the rule for repeats.

## A link that was never sent, to an orphan that was due

An upload comes before the commit that attaches it, and that commit may link any orphan. A refused upload held the floor, which did nothing for an orphan whose window had ended in a pause: it went as soon as the operator resumed.
The gate now spares every member of every set for ten minutes after the first such refusal, or until one window after there is room. Refusals that are under twenty minutes apart are one run, and only its first counts.

| option | result |
| --- | --- |
| Every refusal keeps the due orphans | A job that is tried again and again keeps the disk full for ever |
| The oldest refusal that the ledger's state still has | Built first, and it passed the stories. But the state drops a refusal one window after its ten minutes. With a window of one minute and an attempt every five, sweeps would get one minute in five, and a large one might never end |
| The leader remembers the run | Chosen. It needs no new format. A new leader begins the run at the oldest refusal in the state, so an election can add up to ten minutes |

- **Cost.** An operator who ends a pause or approves a detach to free the disk waits up to ten minutes, if uploads have only just begun to fail.
- **Tests.** `aLinkThatWasToFollowARefusedUploadAfterItsTargetsWindow` failed first, and `butMoreUploadsDoNotKeepItForLonger` has the bound.

## Still open: the disk stays full for longer

An orphan that nobody names gains twenty minutes at most, or ten if it was due. No rule of the cluster can give it more and still free the disk by itself.
Take two sites whose only garbage is one large orphan, and whose editors try the same upload again and again. In one the upload is to be attached together with a link to that orphan, and in the other it is not.
Until the upload is taken, every request is the same in both, and it cannot be taken until the orphan goes. So either the first site loses the link, or the second stays full until an operator acts, which `WayBackStoriesTest.norDoesALongWindowMakeThatLastLonger` forbids.

Only the application knows. The ZODB storage holds the refusal back until the transaction's links are known, and calls `keep`. The Java and Python clients cannot, since they return an attachment's id before the application has said what it will link.
`aLinkThatWasToFollowAnUploadOnADiskThatStaysFull` is expected to fail.

## Still open: a kept orphan counts as overdue

Only the ledger's gate knows these orphans. The collector finds them due, so they count in the reclaim lag, and `explain` says that the next sweep takes them.
The index would have to learn from the log when their windows begin again. `RefusedLinkStoriesTest.aKeptOrphanIsNotOverdue` is expected to fail.
