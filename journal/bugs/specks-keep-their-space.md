# Tiny scattered bodies kept their space

- **Found by** the simulator's measurements, in [region-maps.md](../region-maps.md).
- **How it showed.** When one in 50 bodies of 100 bytes died, their space did not come back until more died near them. They were zeroed on time.
- **Cause.** `PageChoice` writes at most 32 bytes for each byte that it returns, so up to about 3% of a region stayed dead for good.
- **Fix.** When the cleaner has nothing else to do, `Specks` looks at the next 64 maps, and writes anew up to four regions in which that returns a page. It does so every two minutes.

| option | why not |
| --- | --- |
| A higher price for a byte | Tried in that journal. It moves the limit, and every visit under load pays it |
| A backlog of such regions, worked off at once | Under an everyday load most visits leave a speck, so each would cost up to 1 MiB |

- **What is left.** The ration is 2.8 GiB a day for each copy. A partition of 58 GB with specks in every region takes three weeks, and no lag shows that.
  Ten minutes are out of reach there: returning one part in 50 means writing the other 49, which is 2.8 TB on a node of the brief's size. Less than a page of a region can never be returned.
- **Cost.** Up to 35 KB/s of writes for each copy, while it has specks.
- **Test.** `SpaceTest.tinyScatteredBodiesGiveTheirSpaceBack`.
