# Open: a rebuild, an audit and a purge wait for the slowest machine

A large search and its witnesses leave a slow collector out. Other work over the whole graph does not. In `SlowCollectorStoriesTest`, one of four collectors has late timers and a slow disk:

| 8,000 objects, simulated time | equal collectors | one slow |
| --- | --- | --- |
| a rebuild | 1.8 s | 32 s |
| an audit | 0.3 s | 42 s |
| reading a reclaimed set's references, to release them | 0.6 s | 23 s |

The tests want 5 s. Nothing has been tried. A build and an audit can go on without a copy that is down, but one that is left out must be made or checked later. A partition's purge would have to move to another copy.
