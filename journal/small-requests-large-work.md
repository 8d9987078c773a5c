# Bounding the work that a request causes

**Problem.** The limits were tested by sending requests past them. Reading the path of one commit showed three places
where a request *inside* every limit made a node hold far more than the request's size. No test had met them, since each
needs objects with about a million references.

| where | what was bounded | what was not |
| --- | --- | --- |
| validation | the references that a commit replaces, once they had arrived | what stores sent: 8 MB for each wide object named, from every copy that was tried |
| audit and bootstrap scans | rows in a step | the references in those rows |
| analysis, on the ledger's feed | the commit's bytes | several heap objects for each id that gained or lost a referrer |

**Validation.** A story with six wide objects showed a store sending all 6M references for a commit that was then refused.
Giving each partition the whole limit would protect the stores, but let the gateway gather that much from each. Reads
already had the answer, an even share first and then what is left in turn, so both now use `Allowance`.

**Scans** stop early at 262,144 references. So a short page no longer means the end; only an empty one does.

**Analysis** was the worst, because it comes after the commit is in the log: a ledger member that runs out of memory on it
meets it again when it restarts. The largest legal commit replaces 4M references by 4M others. We could lower the limits,
but that would tie an application's commit to the ledger's heap. Instead a touch is two longs, sorted for each partition,
and a `Use` exists only while it is encoded. The analyser alone, 16 partitions, G1, on a busy machine:

| | the largest commit | a commit of four small writes |
| --- | --- | --- |
| an object for each id | out of memory with 2 GB; 27 s with 3 GB | 5.0 µs |
| arrays | 4 s with 512 MB | 5.4 µs |

Both gave the same uses for 200,000 random commits. That commit has not been run through a whole cluster. Its shares are
145 MB in all, and a collector still decodes one partition's share whole.
