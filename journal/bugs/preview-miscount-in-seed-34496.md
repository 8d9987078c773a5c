# Open: a complete preview was outside the oracle's bounds in one seed

- **Found by** the simulator: seed 34496 of `e870876c`, the only failure among its first 35,000. `./winnow simulate --first 34496 --seeds 1 --trace` replays it on that commit.
- **How it shows.** The preview called itself complete. Its count was not between the 22 objects that were orphans throughout and the 26 that were at some time. Commits moved and relinked objects meanwhile, round a forced recovery and restarts of the ledger.
- **Cause.** Not known. The oracle has judged previews during commits only since the fix for moves, so the fault may be older than that, or in the oracle.
- **Tried.** Nothing yet, and there is no test but the seed.
