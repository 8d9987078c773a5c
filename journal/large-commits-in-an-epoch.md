# Large commits in an epoch, and what entries cost

**The problem.** One large commit ended an [epoch](epochs-and-entries.md), so every later commit was entered on disk and retired again, reference by reference. That slowed the judge, which made more entries.
[Wide commits cost four times what they did in 0.4.0](bugs/wide-commits-cost-the-judge-more.md). In a profile of a collector, 58% of the samples were in `Entries.apply`, and about half of those in opening RocksDB's scans.
Ordinary commits get entries too while the judge is busy with a large detach.

**The floor** is no entry at all, which is what 0.4.0 paid. A change that the epoch takes costs an append to an array. One that is entered and retired costs two rewritten chunks.

## What we built

1. **A large commit stays in its pages, and does not end the epoch.** A `PagedCommit` has the ids of the objects that it changed, and the last page that was read. An epoch takes up to 64 of them.
   A commit is large at an eighth of a usual epoch, which is about 2,300 objects of one partition.
2. **Every busy epoch may grow to 32 MiB,** where [only those of hubs did](long-epochs.md). Ordinary ones may take half of the memory that is set aside for that, so the total is the same. A verdict now forgets by its own pages, and no longer passes over the whole epoch.
3. **A step merges its changes into the chunks in order,** and goes on with one scan while the next chunk is near.
4. **A look-up in a page decodes only the change that it finds.**

Batches end where they did. An epoch never counts a commit as larger than 0.5.0 does, so each copy of either release reaches what another has listed. No format changed.

## Figures

All are from four cores of a crowded machine. First the tester's load: 32 commits that each write 8 lists of the same 150,000 files, and then their drop. Each figure is one run's mean over its three collectors.
0.4.0 and the old code took turns, and the new code ran after them.

| | 0.4.0 | before | now | only 1 and 3 |
| --- | --- | --- | --- | --- |
| CPU of a collector until the commits were analysed, s | 29, 27, 26 | 80, 77, 70 | 29, 28, 31 | 29 |
| The same, until the orphans had gone | 39, 35, 33 | 178, 175, 173 | 36, 36, 38 | 38 |
| The orphans went after their window by, s | 12, 13, 10 | 81, 102, 109 | 9, 11, 10 | 10 |
| Pages entered | | 53,000 | 0 | 0 |

With no page entered, all of that gain is change 1's. The others were measured on `Past` alone, over RocksDB, or counted in the simulator.

| change | load | before | after |
| --- | --- | --- | --- |
| 2 | Pages entered for 3,000 ordinary commits, with small epochs (`HubBacklogCostTest`) | 8,139 | 0 |
| 3 | The lane's CPU to enter and retire 16 commits of 300,000 references, s. The new epoch kept a fifth more of them | 8.6, 8.8, 8.7 | 3.1, 3.4, 3.6 |
| 3 | The same for a million changes of 400 hubs, a few of which have most | 21.8, 20.1 | 15.9, 14.9 |
| 3 | For two million, in a more crowded minute | 41 | 39 |
| 3 | For 900,000 changes of random objects, in that minute | 17 | 19 |
| 4 | Reading a random row that 48 large commits have changed, µs | 1,199 | 460 |

**What it costs.** A read of the past looks up a page for each large commit in the epoch that changed the row. In the last row's case, entries answered in 44 µs, so random reads are ten times as slow. Reads in the order of ids take 21 µs, where entries took 46.
Entering and retiring those 48 commits took 56 s, which is the price of 130,000 such reads, and every copy paid it.

## Options

| option | built | verdict |
| --- | --- | --- |
| Only the ordered merge | yes | It about halves the cost of entries for wide commits, which would leave them far above 0.4.0 |
| Enter large commits only when a reader asks | no | It would pass the script, where the judge reads no row. Under real traffic it reads a hub in every batch |
| Every commit above an eighth of an epoch stays in its pages | yes | Commits that all change the same hubs then ended the epoch after 64, where hundreds fit in memory. After 48, only one that would fill an epoch is large |
| Sorted runs on disk that are never rewritten | no | No retiring, but a read seeks in every run. A hub's read would grow with the backlog again |
| Packing the older part of an epoch | no | By arithmetic 19 bytes for an ordinary change, where it takes 112. A read would search up to 190 parts, unless they were merged |

## Wrong guesses

- The write-up suggested one open scan, and we expected it to make all entries cheap. For scattered changes it gains between nothing and a quarter. The time moved from seeks to `next`, which was 29% of the samples.
- The first cursor decoded each page that it met. We only saw what random reads cost when we went looking for the worst case.

## What is left

- **Beyond the longest epoch, a scattered change still costs 15 to 20 µs of a lane,** entering and retiring together. Each falls in a chunk of its own, so about 350 bytes are written for it. Only much larger steps would share chunks, and a step stops its loop.
  That takes a backlog of over 300,000 changed objects or two million changes of hubs in one partition, or a node whose epochs have used up a 32nd of its heap.
- A commit still ends the epoch if it changes over about 260,000 references of one existing object, or as many scattered objects of one partition.
- None of this has been run on a fleet.
