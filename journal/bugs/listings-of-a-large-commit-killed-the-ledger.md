# Listings of a large commit killed the ledger

**Found by** two independent testers (models), on real processes. After one transaction of 2.4 million writes, a hundred calls of `list-commits` ran the leader out of heap, and their repeats the next leader.
At 256 MiB, 200 calls of `log` or of `plan-undo` did the same after four transactions of 300,000 writes. A reader's token is enough for the first.

**Cause.** A page of the feed, of the log of who did what, or of the history of drops ends only between commits, so it can have millions of ids. Each call decoded its own copy, 64 at a time, and kept it while it waited for more. Nothing was charged.

**Fix.** These calls are [admitted](../admitting-calls.md) like all others. `PageReads` asks the table how large a page is, and has the call charged for it before it is read. No handler keeps more than one page:
a listing keeps the counts, `log` the first ten parents, and a build's marks only the few references that they use. A search of the log also ends its answer after 16 MiB of pages.

| option | why not |
| --- | --- |
| Store each commit's count beside its page | It mends one call, needs the new cluster version, and leaves the pages that are already on disk |
| Count the ids without decoding them | A second reader of the codec's form. With the charge, 400 listings took 4 s |
| Read one page at a time on the whole member | One large page would hold up every subscriber that is catching up |

**The same mistake elsewhere.** The gateway was the next to die. It fetched all of a commit's ids before it knew that the undo was too large, and its first try at a rescue never waited.
An undo now first asks how much the commit wrote and dropped, and waits for that memory. The new test then killed a gateway with 200 calls of `relink-commit`, so relinks reserve theirs too.

**Cost.** An undo asks the ledger one more question. A relink of a commit's orphans may wait for a large undo on the same gateway.

**Tests.** `EveryCallTest` and `CallAdmissionTest`.
