# Tests that had been loosened, and rules that had none

**Found by** a model's reading of the journal and the history.

| test or rule | now | seen to fail |
| --- | --- | --- |
| Marks that were taken over keep no candidate | `SpreadSearchStoriesTest.marksThatWereTakenOverKeepNoCandidate`, and the mutant `spread_old_anchor` | yes |
| Outside referrers are looked up again at the seal | `WitnessTest.aReferrerThatAnotherSweepHasReclaimedSinceIsNoOutsider` | yes |
| `ca.pem` is fsynced | `SecretTest`, with a failing fsync | yes |
| `SummaryTest` asked only that the peak of disk use be above its first sample | The rise must stay under the manual's 16 MiB for each partition | no |

- **A wrong guess.** The rise was first bounded at a quarter of the dead bytes, which nothing promises. It was 14 and 23 MB for 21 MB of dead bodies. Watching the files showed the doomed and spare files that preparing a set writes.
- **Another.** The first story of the old marks counted searches that began anew. The mutant passed it, so it counts the sweep's retry. It checks the mechanism and not a leak: the cut that makes old marks wrong also queues a candidate of its own.

## Read, and left as they are

- `HoldStoriesTest` allows a lag under 500 ms where it once asked for none. That orphan was overdue when the hold was taken, so none would be false.
- `HealthStoriesTest` waits 150 s for the lag to clear, because one step of its stalled disk may take 120 s.
- `Warden` in chaos gives every order a ticket. Orders that end a protection now need one.
- `Exporter` in chaos already refuses an id that comes twice in one pass.

## Not restored

- `SlowStoreStoriesTest` still does not guard the disk's hurry; `PacerTest` does. We put its disk back at 640 ms and added a mutant, since one run had a lag of 115 s with the rule and 128 s without, against the bound of 125 s.
  That was luck. It failed at 128 s a few commits later, and starting the story 0 to 1.9 s later gave 115 to 131 s before those commits, and 124 to 134 s after. So the story is as it was released, at 600 ms, where it gave 114 s before and 117 to 123 s after.
  A disk of 800 ms may tell the two apart (162 s against 202 s, one run each), with a bound that is taken from several starts.
- The fleet test kills a store and a collector, but not surely the two of one machine.
