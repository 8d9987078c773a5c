# An export gave a body as lost that a store had

- **Found by** a model, by reading the code, and shown in the simulator.
- **How it showed.** A body was damaged on two stores while the third was away, so after five minutes they marked it as lost. The third came back with it. Until a store's own retry reached that one, an export that it served had the body as lost.
- **Cause.** `Outlet` answers from its copy's mark, and nobody checked the answer.
- **Fix.** Exports, a backup's bases and its log go through `SecondOpinion`. It asks every copy that is up for the bodies that an answer gives as lost, and takes one that has the version's checksum.

| option | why not |
| --- | --- |
| The store asks its peers before it answers | It misses a peer that it is cut off from, and holds the answer's memory while it waits |
| Refuse while any copy is silent, as a read does | A new copy is silent until it is whole. With one lost body, every move would stop the backup, which would then fall out of the window |

- **Cost.** Up to one call to each copy for each lost body, and 5 s for each answer with lost bodies while a copy is up and unreachable. None without lost bodies.
- **Limit.** A store that returns behind the log [offered its old bodies late](returning-store-kept-its-bodies-back.md).
- **Test.** `LastCopyStoriesTest.anExportHasABodyThatTwoCopiesHaveGivenUpAndTheThirdBringsBack`.
