# On full disks, purging scattered objects stops every store (open)

- **Found by** an independent tester (a model).
- **Steps.** Three stores of 200 MiB, so with a reserve of 10 MiB, hold 400,000 objects with 16 references each: 18 MB of tables. The disks fill to 9.6 MiB free.
  One commit then detaches a folder that lists every 16th object, or empties those objects.
- **How it shows.** The commit is acknowledged. Within 15 s all three stores stop with `No space left on device`, and reads are `UNAVAILABLE`. They stop again at each start.
  With as many objects of consecutive ids, no store stops.
- **Cause, by reading.** Headers are stored 16 to a row (`HeaderPage`), with up to 16 references each. Changing or purging one object writes its whole page again.
  - `Purge` never looks at the free space, so it writes the whole table again when the dead are scattered.
  - `DiskRoom` charges a commit its own bytes, which leave out the 15 neighbours.
  - A table is not compacted on such a disk, so the replaced pages stay. All copies do the same at the same time.
- **What a fix needs.** Purging and pruning that wait, or go in steps, while the disk is in its reserve, and a charge for the pages that a commit rewrites. None has been tried.
- **Test.** `SpaceStoriesTest.purgingOneObjectOfEachPageOnAFullDiskStopsNoStore`, which is expected to fail. `purgingNeighboursOnAFullDiskStopsNoStore` is its control. The commit that empties objects has no test.
