# An upload under 4 MiB could return an id that was already reclaimed

- **Found by** an independent tester (a model), who had the clients.
- **How it showed.** Under a window of 2 s the upload's only commit was stored, and its answer lost. The repeat returned 3.5 s later, and linking the id was refused.
- **Cause.** [The earlier fix](frozen-gateway-lost-an-upload.md) started the timer that keeps an upload in use only when more chunks were to follow.
- **Fix.** The first commit starts it, whichever that is. It first acts after 100 ms, so that a quick upload asks for no status.
- **Test.** `ClientFailoverTest.anUploadIsKeptInUseWhileACommitOfItsChunksGetsNoAnswer`, with one byte.
