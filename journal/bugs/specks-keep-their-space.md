# Tiny scattered bodies keep their space (open)

- **Found by** the simulator's measurements, in [region-maps.md](../region-maps.md).
- **How it shows.** When one in 50 bodies of 100 bytes dies, their space does not come back until more dies near them. They are zeroed on time.
- **Cause.** `PageChoice` writes at most 32 bytes for each byte that it returns, so up to about 3% of a region can stay dead. A region also keeps its last, partly used page.
- **What has been tried.** A higher price for a byte, in that journal. It moves the limit and does not remove it: returning one speck means writing its region of 1 MiB again, and less than a page can never be returned.
- **Not yet tried.** A second pass at leisure over regions that have been quiet for some minutes.
- **Test.** `SpaceTest.tinyScatteredBodiesGiveTheirSpaceBack`, expected to fail.
