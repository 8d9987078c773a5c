# `restore-subtree` made a call for each object that it shared with the database

- **Found by** an independent tester (a model). With a folder that listed 600,000 live objects, it had not ended after five minutes.
- **Cause.** It must know whether such an object is deleted too, and had each one explained in turn.
- **Fix.** An explanation gives a path from the root, and all that lies below that path is reachable. `DeletedAmong` explains 32 objects at once, and reads their siblings and cousins for as long as that settles enough. The same case takes 10 s.
- **A wrong guess.** The first fix read with `Versions`, which gives no references. Its test had a mock that did, and passed. Only the run at full size showed it, by not ending in two minutes.
- **Not chosen.** Listing the trash costs what the trash does, which may be 50M objects. A call that explains many objects would walk the same paths on the collectors.
- **Left.** Objects that have no relatives among each other within 32 levels still take a call each, 32 at once.
- **Tests.** `SharedObjectsTest` counts the explanations on a real cluster, and `DeletedAmongTest` the calls for trees of four widths.
