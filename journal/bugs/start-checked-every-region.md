# A store erased nothing until it had looked up every region

- **Found by** a review by a model, by reading. At production's size a node has 2.7 million regions. No run had that many.
- **Cause.** A write can hide that a file has lost its end, so the cleaner waited for the first check of all files. It then looked up every region again, for holes that a copying tool had filled, while plans waited.
  Each later round read every map too, only to learn that it had not changed.
- **Fix.** A visit checks the segments that it is about to write, if nothing has yet. The first round notes the filled ones, and reads ahead if the table is cold. Later rounds compare a count of each segment's changes, which is in memory.
- **Cost.** None is known. The copy still counts as unchecked until the first round ends.
- **Test.** `FileCheckTest`.

## Not changed: nearly every read opens a file

A copy holds 16 files open, and at that size has 880 segments. We timed reads of 4.3 KB from 880 cached files, in four rounds of 100,000. One took 2.2 to 5.5 µs of CPU from an open file, and 8 to 18 µs with the opening.
Holding them all would save about 6 µs a read, for up to 250,000 descriptors on a node. A read that goes to the disk opens its file again on another thread anyway. So the limit stays.
