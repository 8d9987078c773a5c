# A full disk refused an application's link, and the orphan went

- **Found by** an independent tester (a model), who read it in the code. A story confirmed it.
- **How it showed.** A commit that linked an orphan also added 5 KB, as a paste does that writes a catalog. It was refused, the window ran on, and the orphan was reclaimed.
- **Cause.** A full disk takes only links that add little, and stops the clock only for an operator's rescue.
- **Fix.** The gateway asks the index which of the refused commit's targets are orphans, and the ledger logs those. The gate spares them before each seal, as it does for a prepared transaction. Their window begins again when no disk is full, or ten minutes after the last attempt.

| option | why not |
| --- | --- |
| Stop the clock | Any commit that links a live object would stop the reclaiming that frees the disk |
| Commit an empty object that links the targets | It takes the stores' last reserve, and shows in the feed and the trash |
| Keep every target, with no question to the index | A busy site names millions in ten minutes, and deleting a popular folder would free nothing |
| Keep them until there is room | One attempt to link the only large orphan would keep the disk full for ever |

- **Bounds.** If the index cannot answer within a second, all targets are kept, up to 512 KiB of ids. If known orphans take over 1 MiB, no orphan goes for that time.
- **Tests.** `WayBackStoriesTest.aLinkThatAFullDiskRefusesKeepsItsTargetWhileOtherOrphansGo`, and the one after it.

## An outage used up the window

An independent tester (a model) stopped the gateways while it made room. The kept orphan was reclaimed before any commit could reach the cluster.
Refusals were dated by the log's clock, which runs during an outage. They now use the window's, like every other window. `andAnOutageDoesNotCountTowardItsWindow` failed first.

## Transactions in parts

Such a transaction is refused at some part, and the link may be in one that was never sent. Only its client knows them all.
So a client whose staging stays unavailable sends its targets with the call `keep`, which does what a refused commit does.

| option | why not |
| --- | --- |
| Keep the targets of the refused part | It misses the parts before it and after it |
| Keep every orphan | A large job that is tried again and again would keep the disk full for ever |
| Accept the part without storing it, and refuse the `prepare` | A staged part is promised to be durable, and a repeat of that `prepare` could never succeed |
| Send all targets with every part | Every large transaction would pay for it |

- **Cost.** A client cannot tell a full disk from an outage, so in an outage such a transaction fails after two timeouts instead of one.
- **Tests.** `WayBackStoriesTest.aTransactionWhoseFirstPartFindsNoRoomKeepsItsTargetsToo`, `PartWriterTest`, and Python's `test_prepare.py`.

## Links that nobody has seen

`keep` came only once the client had given up, never from a client of 0.4.0, and never for a ZODB blob, whose upload comes before the transaction's references are known.
The missing fact was that some refused work does not show its links at all. That is a part, or a commit that creates objects and changes none that the root reaches.
The ledger now logs the time of such a refusal, and the floor waits where it was due then. So every window that was open gets what a named orphan gets.

| option | why not |
| --- | --- |
| Stop the clock while such work is refused | A site whose editors keep uploading would never free its disk |
| Stop it for at most ten minutes a window | An orphan that comes after the allowance is spent gets nothing |
| Do this for every refused commit, and delete the lists of ids | Every full disk would be freed 20 minutes late |
| Keep only what was an orphan at the refusal | The gate does not know when a member was detached, and the judge may be behind |

- **Cost.** Later orphans and replaced versions wait behind the floor too, at first for up to a window and ten minutes.
- **Bound.** An attempt that comes after an orphan's own window gives it [ten minutes at most](full-disk-dropped-refused-links.md), since nothing tells it from any other upload. Only named links and `keep` give more.
- **Tests.** `WayBackStoriesTest.noWindowEndsWhileWorkWithUnseenLinksWaitsForRoom` failed first, and the one after it shows that the disk is freed. The test of `keep` now looks after that wait.

## One refused upload stopped reclaiming for a whole window

An independent tester (a model) saw that the floor stood for a whole window after room was made, which is three days in the guide for ZODB. A story with a window of 20 minutes showed it.
Now the floor moves again once there has been room for ten minutes. It stays behind by as long as it stood, so each window that was open gains that time. Windows of ten minutes or less behave as before.
But while the disk stayed full the floor still stood for up to a window and ten minutes, and only reclaiming could have made room.

The hold had borrowed its length from the window, which is sized for undoing. What it must cover is the time until there is room, or until the links are named, and neither grows with the window.
So the floor now stands for twenty minutes at most, as it did with the default window. It then follows twenty minutes behind at its usual speed, however often uploads are refused.
The ZODB storage was the one client that never named its links, because a blob is stored before the rest. It now holds the refusal back until the vote, and calls `keep`. Those orphans get their whole window again.

- **Bound.** With a longer window, an orphan that a client never names gains twenty minutes, and not a window.
- **Tests.** `WayBackStoriesTest.norDoesALongWindowMakeThatLastLonger` and `RefusedLinksTest` failed first. `test_blobs.py` has the storage's part.

Another tester found a second way in which the storage uploads. Small blobs go ahead of a transaction that is too large with them, and that refusal named no links either. Now it does, and `test_blobs.py` failed first.
The runbook also said that the clients name their links. They cannot for a refused attachment, whose transaction they have not seen.

## A full disk in German

A node looked for "No space left on device" in a failure. With `LANGUAGE=de` it did not find that, so it would have stopped where it should wait. A failed `fallocate` said only "errno 28", and was missed in every language.
Java has no errno to ask for. So the node now asks the C library how it words that error in this process, and asks RocksDB for its own code.
Measuring the free space after a failure was rejected: it would take a failed fsync on a full disk for harmless. `FullDiskTest` failed in German and Japanese.
