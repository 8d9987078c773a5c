# 64 machines and 1,000 nodes, for 0.5.0

## The questions

One machine holds about 30 nodes, equally fast and with a free network, so it cannot answer these.

1. **64 machines.** With the faster walk, the judge that leaves a lagging copy, and the purge that waits for the stores, is a 50M burst among 200M reclaimed with no ordinary orphan over a minute late?
2. **1,000 nodes.** Nothing of this release has run there. Does the build end without help, and do the hub, the race and a burst with kills pass their check, with the editors on schedule?
3. **Two billion objects.** Do the changes since [the burst that failed](two-billion-objects.md#why-the-burst-failed) keep the ten minutes?
