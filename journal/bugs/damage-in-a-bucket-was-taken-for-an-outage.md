# A damaged file in a bucket was taken for an endless outage

**Found by** an independent tester (a model).

**How it showed.** After 16 bad bytes on MinIO's disk, a restore did not fall back to an earlier base or to the catalog's copy. The backup took no new base and expired nothing, and after a restart it took no commit. The status vouched for it.

**Cause.** We assumed that a server hands out damaged bytes, which our checksums would find. MinIO checks them itself, and answers that key for good with 503, or breaks the answer off. Both were outages, and all that falls back waits for a `BadFile`.

**Fix.** After such a failure, `BucketStorage` reads a key that does not exist. If that fails too, it is an outage. If four readings of the file fail, a second apart and each with the library's own retries, and the server answers after each, it is a `BadFile`. From there on a bucket and a folder share all code. A timeout or a request to slow down never counts.

**Options that lost.** Matching MinIO's error code misses the answer that breaks off, and other servers, and MinIO gives the same code when too many drives are away. Giving up after a time would turn a long outage into a loss of every base.

**Cost.** A damaged file takes several seconds to meet. A server that fails one sound key for that long costs a new base, and the old one no longer counts as covered, though `--at` still restores from it.

**Tests.** `BucketFaultsTest.aFileThatTheServerFindsDamagedCostsOnlyItsOwnBase`, and `aServerThatFailsEveryReadingOrAsksForFewerHasNoDamagedFile` for the other side.
