# A sparse burst gives back only half of its space

- **Found by** [the run with two billion objects](../two-billion-objects.md#why-the-space-did-not-come-back). A review by a model then showed it on one machine. **It is open.**
- **How it shows.** If one small object in 40 dies, 54 to 57% of their space is back after ten minutes, and the index grows.
- **Cause.** If under an eighth of a block of the index dies, its dead rows get tombstones and stay. And neither role compacts for fewer than one row in 20 while anything else is dying.
- **Not yet tried.** Writing no tombstones, since the reclaimed ids already hide dead rows, and one rule for compacting in both roles, by the bytes that were replaced in each range of keys.
- **Test.** `SpaceStoriesTest.theIndexShrinksThoughOnlyOneObjectInFortyDies` is expected to fail.
