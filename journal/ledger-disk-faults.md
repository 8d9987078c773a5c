# The ledger on a disk that errs or is slow

## An error is not damage

Ratis's reader has two policies: throw on anything, or swallow every `IOException`. We used the second, so one passing `EIO` looked
like a damaged file, which was then deleted. Its exceptions cannot be sorted by type, since an entry that is too long and a failed
read are both a plain `IOException`. So `Segment` reads a file whole, where any error stops the node, and parses it in memory, where
any failure is damage. The price is 20 lines that know Ratis's format. Ratis writes the files in every test, so a change would show.

`DiskTroubleTest` has strace fail each of three kinds of call on each of four paths while the folder is reconciled. It does not
cover the calls that Ratis makes afterwards.

## A resent entry

Ratis returns no future for an entry that is already in its cache, so it acknowledged one before its fsync. Its option to chain
appends would hide them from the gate's ordering. Waiting for the flush index alone is wrong while a truncation is queued, and waiting
for earlier replies alone misses entries that the member appended as leader. `DurableReplies` waits for both.

## A slow leader

With the leader's disk capped at 20 IOPS, commits fell from 850 to 10 a second, because Ratis commits nothing that the leader has
not fsynced.

| option | verdict |
| --- | --- |
| Commit on the followers' fsyncs alone | Needs changes inside Ratis, and the leader's state is on the same disk |
| Hand over when fsyncs pass a fixed time | Where every disk is slow, the lead would circle |
| Ratis's transfer of leadership | Skips the pre-vote, which the restart rule relies on |
| **Compare the leader with its followers; then end the term and abstain** | Chosen at first. It costs one ordinary election |

With the leader's fsyncs delayed by 450 ms on an idle local cluster, it gave up the lead after about 3 s, and another led 1.4 s later
(one run). That watch (`SlowLeaderWatch`, last in `42a5cac3`) saw only the disk, and [a test of progress](slow-leader.md) has replaced it.
