# Each client has a token of its own, and the ledger says who did what

**Problem.** All application servers shared one token. Shutting one out took a rotation, which was 33 restarts on 11 nodes, and nobody could say who had deleted a folder.
An independent tester (a model) needed 86 presses to find one small folder in a busy page's trash.

**The limit.** A check cannot cost less than one look-up in memory, and a name on a commit not less than its bytes. A gateway that hears nothing cannot know of a revocation, so it must either stop trusting its list or be wrong.

## How a gateway learns of tokens

| option | why not, or why |
| --- | --- |
| Ask the leader on every call | A round trip more for each call, and `fetch` exists to avoid the leader |
| Signed tokens | A revocation needs a list anyway |
| Put them in the topology | It goes to every node, and into the ledger's head row at every save. 10,000 tokens are about a megabyte |
| The leader checks the name on each commit | Exact for commits, but reads and the feed need another way |
| **Poll for changes twice a second, under a lease of 5 s** | Chosen. A call asks nobody, and an idle poll is one small answer |

- The lease runs from the question, and the leader proves that it still leads before it answers. So a deposed leader and a frozen gateway vouch for nothing.
- **An election may outlast any lease.** A call with a known token then waits for the lease for as long as it would wait for a leader, and ends as `UNAVAILABLE`, which clients repeat. It is never told that its token is wrong.
- Letting an unknown token wait for the next poll would make a new one work at once, but would let a stranger hold a stream's 8 MiB window. It is refused at once, and `token add` waits a second instead.
- Changes are asked for by TID, which a forced recovery can take back. Each answer has a sum over all entries, and a copy with another sum is loaded again. The same sum covers revoked entries that the ledger has dropped.
- The caller makes the token and sends its hash. A repeated order is then the same order, and no log of a gateway or the ledger can hold the text.
- A restore brings no tokens, since a backup's list would revive those revoked after it. `token import` carries a list over on purpose.

### When the ledger loses orders

A forced recovery or a restored ledger brought a revoked token back, and the manual only said to check the list.

| option | built | result |
| --- | --- | --- |
| Gateways keep revocations on their disks, and tell the ledger | no | They may be lost or restored with it, or return late |
| Drop all tokens, as a restore does | no | Without a saved list, every client would need a new one |
| Suspend all that are older than the loss, until `token reinstate` | yes | One number in the ledger. Applications with named tokens wait for the operator, who is at work then anyway |

A loss that nobody declared suspends them once a node that has been further is heard, and only if its TID lies in a gap of the log. Otherwise a [stray member](bugs/once-lone-member-undid-commits.md) could shut every client out.
`OldLedgerStoriesTest` failed first in all three ways.

### What it costs

Seven nodes shared three cores of a crowded machine. The cluster had 10,005 named tokens, and took 800 transactions a second, each a read and a commit. Runs of 15 s alternated, after one to warm up.

| microseconds of CPU a transaction | shared token | named token |
| --- | --- | --- |
| Both gateways | 471, 454, 465 | 420, 473, 510 |
| Three ledger members | 1,137, 1,213, 965 | 1,167, 1,305, 1,249 |

The ledger does the same work for both, so its row shows how noisy this is. Both columns record a name. Timed by itself, noting and encoding a commit's entry takes a member 0.2 to 0.4 µs, and 25 bytes before compression. No run compared whole programs from before and after.
Adding 10,000 tokens took 136 s, since each is an order of its own.

Four clients made 300 commits a second while one's token was revoked. The two gateways refused it after 0.14 and 0.19 s. Then the leader and another member were frozen for 8 s, and later a gateway for 6 s. The other three clients saw no failure in 18,597 commits. The frozen gateway's first answer refused a token that had been revoked meanwhile.

## Who did what

The name is text in the commit's record, and reaches no partition. A number would be shorter, but would need every name kept for ever.
The change feed's pages go to every subscriber, so the names have pages of their own, `ActivityLog`. Their keys are inverted, because tables scan only forward and every search wants the newest first.

The note is the commit's metadata, which ZODB already fills, so no request gained a field. It is erased with the window like any body. A detach that awaits approval therefore keeps its name, but not its note.

`log --detaches` shows commits that dropped a reference without moving it. Whether that orphaned anything is known only after the judge's verdict, and `preview` shows it.

## Searching the trash

| question | how | bound |
| --- | --- | --- |
| By name or parent | The ledger finds the commits, and the collectors weigh only those. The index stores no names | The newest 10,000 matches among about 50 million commits |
| By an orphan's id | `explain` gives its commit | |
| Newest first | Each partition reads its commits backward in stretches, which it fits to their density | A page |
| Most bytes first | No row holds a detach's bytes, since a verdict reads no sizes. Each partition weighs its commits, first those with the 1,024 largest bodies that it remembers, then those with the most objects | 500,000 objects |

Past a bound the answer says that it is incomplete. **An exact order by bytes for any trash would need an index row for each detach**, which every detaching commit would pay for. So the page polls by objects unless asked, and only the command begins with bytes.
The first version went by objects alone, and so came to one large file last: the very fault that it was to mend, once the trash was past the bound. The largest bodies are now noted in memory as they are marked.

With 119,586 detaches of 299,108 objects on one collector, a page took 0.07 s by time, 0.11 s by parent, 0.41 s by name and 1.2 s by bytes.

## Bytes in the status

Stores sum their old versions' bodies, and collectors those of small detaches. Both travel as counters, so no record of the log changed. Live bytes are what remains of the stores' bodies, and so include reclaimed ones until they are freed.
