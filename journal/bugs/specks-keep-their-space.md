# Tiny scattered bodies kept their space

- **Found by** the simulator's measurements, in [region-maps.md](../region-maps.md).
- **How it showed.** When one in 50 bodies of 100 bytes died, their space did not come back until more died near them. They were zeroed on time.
- **Cause.** `PageChoice` writes at most 32 bytes for each byte that it returns, so up to about 3% of a region stayed dead for good.
- **Fix.** When the cleaner has nothing else to do, `Specks` looks at the next 64 maps, and writes anew up to four regions in which that returns a page. It does so every two minutes.

| option | why not |
| --- | --- |
| A higher price for a byte | Tried in that journal. It moves the limit, and every visit under load pays it |
| A backlog of such regions, worked off at once | Under an everyday load most visits leave a speck, so each would cost up to 1 MiB |
| No pause while the last turn found something | Tried in `SpaceTest`'s world, on 40 MB of 200-byte bodies. After one burst it returned 778 KB of 800 in ten minutes, where the ration returns 410. With one body in 200 dying each minute for 20 minutes, it wrote 384 MB where the ration writes 61, to return 0.5 MB more |
| Count specks in `purgeLagMs` | Not tried. Every busy store has some, so the lag would stand at weeks and hide all other lag |

- **What is left.** The ration is 2.8 GiB a day for each copy. A partition of 58 GB with specks in every region takes three weeks.
  Ten minutes are out of reach there: returning one part in 50 means writing the other 49, which is 2.8 TB on each of 64 stores that hold 60 TB three times. Less than a page of a region can never be returned.
- **Shown as bytes.** Nothing showed that space, so the status said that all had come back. `FileCheck` already reads every map in each round, and now sums the pages that packing each region would return.
  The status has the total as `bytesWaiting`. A running total in the rows would be fresher, but needs a first count for old folders, and can drift. The sum is as old as a round: about 90 s for 58 GB, by its pauses.
- **Cost.** Up to 35 KB/s of writes for each copy, while it has specks.
- **Test.** `SpaceTest.tinyScatteredBodiesGiveTheirSpaceBack`. `inALargerPartitionWhatHasNotComeBackIsShownAsWaitingUntilItHas` checks that exactly the bytes shown come back later. It replaces an expected failure that asked for a lag, which the table above rejects.
