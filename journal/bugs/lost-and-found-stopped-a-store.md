# A volume's `lost+found` inside `data/` stopped a store

**Found by** an independent tester (a model), who read the code. A store walks its data at its start, to refuse segments with other hard links. If a volume is mounted at `data/`, that walk met a folder that only root may read.

**Fix.** The walk leaves out folders of that name. Passing over every unreadable folder would also hide segments that the store cannot read.

**Test.** `FileTest.aVolumesLostAndFoundIsNotSearchedForSegments`.
