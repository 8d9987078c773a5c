# Transactions in parts

[A later design](large-transactions.md) lifts the limit of this one.

## The problem

Pasting 1,685 items in Plone takes 88,262 writes and 38.7 MB, and a commit may have 32 MiB. Three quarters of a large delete's writes are rewrites, so a client cannot split either.
The aim was a million writes and 1 GiB in bounded memory. **That was missed: the limit is 200,000 writes and 64 MiB**, and nodes hold the transaction whole.

## Choices

Only the first option of each table was built.

| where parts wait | |
| --- | --- |
| **In the ledger, as bytes. The gateway that prepares joins them** | From there on it is the prepare that was already tested. Stores, the index, the gate, the feed and backups did not change. A staged link cannot dangle, since nothing is checked or promised before the prepare |
| In one gateway's memory | The client would have to stay with that gateway, which a proxy does not allow |
| Nowhere: allow a larger `prepare` | The least code for today's limit. But each renewal, repeat and resolved conflict sends everything again, and the interface could not grow |
| In the stores | The way to the aim; see below |

| what names a part | |
| --- | --- |
| **A hash of its content** | Repeats and late copies change nothing. The prepare's own hash covers the names, so a renewal reads no part |
| A number that the client chooses | A late copy could replace a newer part |

The feed does not split a commit. 200,000 ids are under 2 MB, and a client that knows nothing of parts can never take half a commit for the whole.

## Why the limit is not higher

The first version allowed four commits' worth. Six nodes and the client shared three cores of a machine with a load of 80, with only the JVM's quick compiler, so the times are far above a real cluster's.
Meanwhile another client asked for an id every 50 ms, which goes through the log as a commit does. One run each:

| writes, bytes | `memory-mib` | building, staging and preparing | finish | the other client's longest wait | elections |
| --- | --- | --- | --- | --- | --- |
| 88,262, 38.7 MB | 1200 | 8.9 s | 2.0 s | 1.8 s | 0 |
| 400,000, 134 MB | 3700 | 29 s | 10.6 s | 9.6 s | 1 |

Both were right, and no node ran out of heap. But one client should not be able to stop all others for ten seconds or cause an election, so the limit was halved. The wait at 64 MiB was not measured.
The heap that it needs is in proportion to that of the largest plain commit. Only a tree of equal bodies was tried.

## What the aim needs

1. **Stores stage the bodies**, so that a finish logs only its request id. A part's share would go into the segments when it arrives, under rows that no read sees. Cleaning, the scrub, new copies, salvage and erasure must all learn of those rows.
2. **Stores show it at one TID without one long step.** Reads would look through the staged rows of a finished transaction while those are folded into the headers.
3. **Validation goes part by part**, with locks and kept ids as bitmaps. A lock takes about 200 bytes today.
4. **The analyser needs the whole commit** to find which created objects hang from older ones. It could queue every created object that its own part does not link, at the cost of more candidates.
5. **The feed splits a commit**, only for clients that ask, and refuses the others with `SNAPSHOT_TOO_OLD`, which makes them drop their caches.

`stage` and `parts` would stay as they are.
