# Limits, libraries and fuzzing before 0.3.0

An independent tester (a model), who wrote none of the code, took what is new since 0.2.0 and asked three things: whether it assumes something
false of a library, whether input past a limit is refused, and whether damaged bytes are. The machine was crowded, so the times are rough.

## Found and fixed

| what | how it was found | harm |
| --- | --- | --- |
| A read of a Python attachment that was tried again after a failure skipped bytes, and ended with no error. The raw stream moved nothing on, but `BufferedReader` drops what it has gathered | reading | a wrong answer. The ZODB storage never tried again on one stream |
| The log of actions printed a whole request before it cut the line. A `pause` with a reason of 47 MiB stopped a gateway of 768 MiB | reading, then on a cluster | a node stops. It needs the operator's token |
| A peer's list of rows could ask for a key of any length | fuzzing | an unbounded allocation, from a member only |
| An `authority.json` that lacked a field gave a `NullPointerException`, and one with a wrong key signed with it | fuzzing, reading | an unclear failure |
| A byte order mark hid the first certificate of a PEM file | reading | a misleading refusal |
| A damaged `cluster` file in `<winnow>` gave a JSON error with no name, and a sound one failed in an ASCII locale if it had other letters | saving the file in 49 ways | an unclear failure |

The attachment's stream now stays failed. A buffer of its own would have made `read(n)` safe to repeat, but not `readline` or a text wrapper.
Java's stream is unchanged: a plain `read` can be repeated, and `InputStream` itself warns against going on after `readAllBytes` has failed.

## Tried, with nothing found

**ZODB.** The storage and the migration were read beside ZODB 6.5's `Connection` and `TransactionalUndo`. Then 150 seeds of 300 steps ran on a `FileStorage` and on a cluster, with four connections:
BTrees and `Length` with conflicts, blobs, weak references, `readCurrent`, savepoints, `exportFile`, historical connections, `history` and undo. Each seed was compared up to its first difference. There were three kinds:

- `FileStorage` undoes a blob's change although a later transaction changed it again. Winnow raises `UndoError`, which loses nothing.
- Winnow takes some undos of an undo that `FileStorage` refuses. In the two that were examined, it said `_loadBack() failed`.
- One seed had other contents, which looked like a wrong undo. The script was at fault: it chose a step by a ghost's `_p_serial`.

**Calls.** On nine nodes of 768 MiB, with 40 s a call, the new calls' fields got their extreme values in JSON and in gRPC, and every call got the two weaker tokens. Then came sizes and crowds:

| calls | sent |
| --- | --- |
| `stage`, `prepare`, `finish` | to the limit of bytes, writes, checks and parts; 3,000 open transactions with full metadata; 1,500 commits behind one lock; conflicts of 160 MiB |
| edits | of 160 MiB of bodies, of 60 million references, with a million adds and drops; 100 of 20 MiB at once |
| `fetch`, `versions`, lists, `preview` | past a read's limit, and up to 400 at once |
| `undo`, `relink` | 70,000 objects, 160 MiB, 4 million links; 1,001 objects |
| `audit`, `abort` | 20,000 and 30,000 names |
| six kinds of call | 6,000 to 14,000 connections, while the stores or the ledger were frozen |

No node stopped, and every refusal named its limit or its cause. The slowest refusal is that of edits with over 4 million references, since the stores load lists to count them: 2 s alone, and 32 s for 50 at once.
A wrong guess was that a `fetch`'s `skip`, which is not charged, would fill the heap.

**Libraries.** RocksDB's reads from its cache alone, `preadv2` with `RWF_NOWAIT`, the calls into Ratis's elections, the limit on Raft's port and the trust in members were read. Their sources were not opened.

**Decoders.** `FormsFuzzTest` finds every type that has a codec, so it covers log records, messages, marks, parked releases and backups' frames, and any later ones. Others cover dates, a build's references, reclaimed runs,
a peer's digests, credentials, pages and histories. Exports had a fuzz test already. The credentials' keys differ in each run, so 40,000 further cases were run once, and none failed.

**Files.** An export of format 4, a token file and a migration's `zope.conf` were saved in 51 other ways. None was misread. An export is refused with its line.

## Not tried

- Bytes that decode but mean nonsense, sent to a running node. Checksums and the handshake are all that keep those out.
- A store's hand-encoded rows, the status page in a browser, and limits over TLS or behind a proxy.
- Damage to the migration's `checklist.sqlite`, which has no checksums, or to its marker. Fork and thread use were only read.
- A transaction in parts at its largest, which needs nodes of 1,900 MiB.
