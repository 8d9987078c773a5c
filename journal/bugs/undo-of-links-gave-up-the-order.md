# An undo of links gave up the order without need

- **Found by** an independent tester's record checker (written by a model), on real processes. No release had it.
- **How it showed.** Under load, 17 lists in about 220 undos got their references back at the end, and not at their earlier places.
- **Cause.** [The fix for busy folders](busy-folder-refused-rescues.md) appended after three tries, where 0.3.0 tried 20 times in order. It then also appended to lists that had not changed during the call at all.
- **Fix.** The undo makes 20 tries in order, so it appends only where 0.3.0 refused. It appends only to a list whose version has changed since the first try.
- **Options.** An edit that inserts at a place would always keep the order, but is a new kind of write. Refusing would let the window run out in a busy folder.
- **Cost.** In a folder that is never quiet, the undo reads the list 21 times, where it read it four times. In a busy folder of 100,000 the command took 5 to 13 s of its 15, on a crowded machine. Fewer tries for wide lists saved only about 1 s there, so that was left out.
- **Not a bug.** The checker also could not explain ten conflicts. It did not know [the rule about later work](../undo-and-later-work.md). Given that rule, it finds the cause of each in its record.
- **Tests.** `WayBackStoriesTest.aBurstOfEditsDoesNotCostADocumentItsPlace` and `aQuietListGetsItsOrderBackBesideABusyOne`. The simulator's oracle accepts any place.
