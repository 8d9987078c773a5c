# An audit read its marks while another thread added to them

**What went wrong.** A mark's step adds to a hash table of seen ids off the loop. On a long chain, the loop read that table meanwhile, to answer the search for shortcuts. A read during a resize could miss an id, or throw.

**How it was found.** An independent tester (a model) listed what each offloaded step shares with its loop. The simulator interrupts such work only at disk accesses, so it cannot show this. Two real threads do, in `SeenIdsTest`.

**The fix.** The table is behind a lock, which is held for one addition or one question.
