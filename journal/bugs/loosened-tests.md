# Tests that had been loosened, and rules that had none

**Found by** a model's reading of the journal and the history.

| test or rule | now | seen to fail |
| --- | --- | --- |
| Marks that were taken over keep no candidate | `SpreadSearchStoriesTest.marksThatWereTakenOverKeepNoCandidate`, and the mutant `spread_old_anchor` | yes |
| Outside referrers are looked up again at the seal | `WitnessTest.aReferrerThatAnotherSweepHasReclaimedSinceIsNoOutsider` | yes |
| A late disk is hurried | `SlowStoreStoriesTest.aDiskThatIsMinutesLateIsNotRested`, and the mutant `disk_hurry` | yes |
| `ca.pem` is fsynced | `SecretTest`, with a failing fsync | yes |
| `SummaryTest` asked only that the peak of disk use be above its first sample | The rise must stay under the manual's 16 MiB for each partition | no |

- **A wrong guess.** The rise was first bounded at a quarter of the dead bytes, which nothing promises. It was 14 and 23 MB for 21 MB of dead bodies. Watching the files showed the doomed and spare files that preparing a set writes.
- **Another.** The first story of the old marks counted searches that began anew. The mutant passed it, so it counts the sweep's retry. It checks the mechanism and not a leak: the cut that makes old marks wrong also queues a candidate of its own.
- **The disk's hurry cannot be told by the lag.** We first put the slow disk back at 640 ms, where one run had 115 s with the rule and 128 s without, against the bound of 125 s. That was luck: starting 0 to 1.9 s later gave 115 to 134 s.
  More lanes did not part them either (124 s with the rule, 120 s without), and a disk of 900 ms gave 203 s against 258 s, which needs an invented bound. The disk itself sets most of the lag.
  So `itsLagLevelsOff` stays as it was released, and the new story counts rests. In each minute after the fourth there were none with the rule, and 6 to 11 s without, from two starts.

## Read, and left as they are

- `HoldStoriesTest` allows a lag under 500 ms where it once asked for none. That orphan was overdue when the hold was taken, so none would be false.
- `HealthStoriesTest` waits 150 s for the lag to clear, because one step of its stalled disk may take 120 s.
- `Warden` in chaos gives every order a ticket. Orders that end a protection now need one.
- `Exporter` in chaos already refuses an id that comes twice in one pass.

## Not restored

- The fleet test kills a store and a collector, but not surely the two of one machine.
