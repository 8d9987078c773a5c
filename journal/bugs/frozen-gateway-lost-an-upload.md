# One frozen gateway got an upload reclaimed

**Found by** an independent tester (a model).

**How it showed.** Under a window of 3 s, an upload failed as `RECLAIMED` when one of two gateways froze.

**Cause.** The thread that rewrote the manifest had to wait for a commit of chunks, since both write it. That commit waited 4 s for the silent gateway.

**Fix.** A timer uses the manifest by creating an empty object that refers to it. It needs no version and waits for no answer.

**Options.** Shorter attempts would never get 4 MiB over a slow link. One object that is rewritten each time would wait for its own last version, at the same frozen gateway.

**Cost.** A slow upload leaves four empty orphans a window, and for a window they are among the referrers of its manifest.

**Test.** `ClientFailoverTest.anUploadIsKeptInUseWhileACommitOfItsChunksGetsNoAnswer`.
