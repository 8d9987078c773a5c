# An undated request committed after its abort or refusal

- **Found by** an independent tester (a model). It was what [dated requests](late-repeat-was-taken-for-new.md) left open.
- **How it showed.** A request with no date was aborted or refused. A copy of it came 11 minutes later, and committed.
- **Cause.** An abort changes no object. Once its id was forgotten, the database was just as if the request were new.
- **Fix.** The ledger never forgets such an outcome. The leader marks the record, and each member keeps a row for it (`LastingOutcomes`). Every search for a request id goes on to those rows, behind a Bloom filter.
  That covers aborts, ended leases, and refusals whose ground can pass. A stale version never becomes current again, so a plain conflict needs no row.
- **Tests.** `aLateCopyOfAnAbortedUndatedWriteDoesNotCommit` and the next, which also replace every member. Both failed without the fix. `RecentRequestsTest` goes past the filter's size.
- **Cost.** A field in `Aborted` and `Refused`. Each such outcome takes a row with a key of 17 bytes on every member's disk, for good, and the filter takes 1.2 MB of heap.
  Past a million rows, each request costs up to two reads of the table. We have not measured that. The ZODB storage of 0.3.0 adds a row for each vote that it aborts, while today's clients date their ids.
  The leader does not know the date of parts that lapse or are missing, nor of some requests that are too large, so those get a row too.
- **Wrong guess.** We had held that remembering for ever was out of the question, since a filter of fixed size fills up and then refuses new requests. With the rows behind it, a full filter costs only time.

| option | why not |
| --- | --- |
| Refuse undated requests | It stops every program of 0.3.0 |
| Answer each undated abort with `forgotten` | The ZODB storage of 0.3.0 would wait for its timeout after each conflict |
| Keep only the newest million | The promise would end at a moment that no client can see |
| Search the rows only for undated requests | Not every step of a request carries its date, so two steps could get opposite answers |

Members of 0.3.0 must derive the same state from the log. So what is aborted before an upgrade is finalized is barred for 10 minutes, as that release promised. A restored database has no request ids at all.
Another tester (a model) showed that an `abort` which was repeated after finalizing did not last either. It is now logged again, and `anUndatedAbortLastsOnceItIsRepeatedAfterFinalizing` failed without that.

**Since 0.4.0.** [Cluster version 4 no longer runs](../dropping-cluster-version-4.md), so what happened only before finalizing is gone, with its tests.
