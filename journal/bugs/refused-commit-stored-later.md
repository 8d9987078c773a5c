# A commit that was refused for good can be stored later

**Open.** Found by an independent tester (a model).

**How it shows.** The first attempt at a commit is held up on its way. The repeat is refused: as `DANGLING_REFERENCE`, since it refers to an id that is not yet
created, or as `INVALID`, since it creates one that is not yet handed out. Someone then creates or allocates that id, and the first attempt arrives and commits.

**Cause.** `Commits` refuses after `Admission.recall`, which only looks the request id up. Nothing remembers the refusal, and these two grounds can pass.

**A fix** would log such a refusal before it is given, and keep it in `RecentRequests` for the ten minutes, under the request id and the content together. `Admission`
would then turn that request away. It needs a new log record, and a second look-up for every commit.

**Test.** `RefusalStoriesTest`, which is expected to fail.
