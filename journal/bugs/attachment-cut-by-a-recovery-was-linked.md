# An attachment that had lost its end could be linked

- **Found by** an independent tester (a model).
- **How it showed.** A recovery kept only an upload's first commit. The commit that linked the attachment succeeded, and it could not be read.
- **Cause.** The upload's first commit created the id that `write` returned.
- **Fix.** The last commit creates the finished manifest under a new id, so a link to a cut upload is a dangling reference. The ZODB storage no longer reads and checks the manifest.
  The first version kept only the unfinished manifest alive. An existing test showed that the new one needs that too, while its commit gets no answer.
- **Options.** Returning a version would change both clients' interfaces, and help only programs that check it.
- **Tests.** `test_neither_a_lost_vote_nor_an_upload_that_lost_its_end_commits`, and `anUploadIsKeptInUseWhileACommitOfItsChunksGetsNoAnswer` for Java.
- **Cost.** An upload of several commits leaves one orphan, its unfinished manifest.
