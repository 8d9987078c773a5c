# Partly open: a TID that another cluster gave while this one ran

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A backup was restored beside the old cluster, which took one more commit. A consumer saved that TID and moved to the new cluster. The feed went on from it, and never said that every object had gone back. A read `at` it was answered too.
- **Cause.** A TID is a time. [Those from before the founding or the import](restored-cluster-answered-an-old-tid.md) were refused, but any later number passed.
- **Fixed: the feed.** It goes on only from a TID of its own log. Each page names the commit that it follows, so a commit's takes no further call. At first it [refused all others](feed-refused-an-export-tid.md).
  Letting the request name its database would have protected only callers that were changed to do so.
- **Cost.** A time of day no longer serves as `after`. A TID still passes if this cluster wrote a record in that microsecond, or committed in the next: at 4,000 commits/s on the new one, that is about one TID in 125.
- **Open: a read `at` such a TID** gives this cluster's state at that time. Reads take any number, such as a time of day, so the same rule would refuse sound ones. A fix needs the request to name its database.
- **Tests.** In `HistoryStoriesTest`: `norDoesItAfterATidThatAnotherClusterGaveWhileThisOneRan`, and `aReadAtSuchATidIsRefusedToo`, which is expected to fail.
