# A base never ended on a slow link, and no backup began on an older MinIO

**Found by** an independent tester (a model).

**How it showed.** At 4.5 Mbit/s the link stayed full, no part was stored, and the backup said nothing. On MinIO of December 2024 it could not delete its probe.

**Causes.** Each attempt was bounded to five minutes, because a socket has no timeout for writing. Sixteen uploads of 16 MiB shared the link, were cut together, and began again. Apart from that, the library no longer sends `Content-MD5` with a deletion unless it is asked to.

**Fix.** Uploads and downloads may take any time. `WatchedUpload` gives one up after two minutes in which no byte was taken, and a download has its socket's timeout. The client has the library's `LegacyMd5Plugin`.

**A wrong guess.** Removing the five minutes was not enough, and the tester's script failed as before. With the library's retries switched off, an upload showed a second cause: "Read timed out". The last bytes still lay in the socket's buffer, and the server could not answer within 15 s. Large uploads now have a client without that timeout. A stall may last as long as the upload had taken until then, if that is over two minutes. So a server that falls silent during a large upload is noticed later than before.

**Option that lost.** Fewer uploads at once would only move the least speed, and would slow down fast links.

**Tests.** `WatchedUploadTest`, and in `BucketFaultsTest`, `aLargeUploadOutlastsTheSilenceOfALinkThatHasBufferedIt` and `aServerThatDemandsTheOlderChecksumDeletes`. No test of the suite shows the five minutes themselves.
