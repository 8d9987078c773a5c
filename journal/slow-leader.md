# A leader that is slow, and not dead

**Problem.** Raft replaces a leader whose heartbeats stop. We also replaced one whose own disk was behind its followers', and one that no gateway reached. An independent tester (a model) found the rest:
[a path that drops large packets](bugs/half-dead-leader-kept-the-lead.md) stopped all commits for good, and a thin link or starved cores slowed them for good. Each cause would have needed a watch of its own.

## Options

| option | verdict |
| --- | --- |
| A watch for each cause: packet sizes, bandwidth, late timers | The next cause is missed again |
| Hand over when commits wait longer than a fixed time, with a patience that doubles | Where every disk is slow the lead circles, and each election stops commits |
| Every member times the same small probe, and the leader compares its own | The leader's probe queues behind its real traffic, so a busy leader looks broken. On a path that drops large packets it also blocks the connection that the answers need |
| **The leader times its real entries. A follower rehearses the same number of bytes with the other followers** | Chosen. The leader sends only a small complaint, and nothing is sent while commits are quick |

Only the last was built. `LeaderPace` takes the usual wait of each half second. After five in a row above 100 ms it complains, and it hands over if some follower would be five times as quick.
A rehearsal adds what each follower's real appends lately took to save, so it needs no probe file, and a stall of all disks counts against all.
It leaves the leader out, because a leader with the longest log votes for nobody. With one of three members dead, a slow leader therefore stays.

**A load can slow whoever leads,** and a rehearsal cannot see that: it costs a follower almost no CPU, and its link is idle. So followers remember the complaint. A successor that is late from the start must be five times
as slow as its predecessor before it hands over too, for five minutes. One that is never late for 10 s has shown that the machine was at fault, and the status then names that machine.

`Slowness` holds the rule that one is late several times in a row and far slower than one's peers. The collectors' `SlowNodes` uses it too. `SlowMachine` watches timers and `SlowStores` busy time, and neither is merged yet.

## Measured

Three members in network namespaces, 40 commits a second, on four cores of a crowded machine. Each is one run unless it says otherwise, and the times are from the fault. Only the second and third rows were run again after the median was changed, and none after late timers were added.

| fault | outcome |
| --- | --- |
| The leader's zone drops packets over 1,500 bytes | Commits stood still for 4.3 s |
| The leader's link has 4 Mbit/s, and the load needs 13 | It gave up after 3 s in both of two runs, and the longest gaps were 1.9 and 0.7 s |
| The leader runs for 10 ms in every 200 | It gave up after 5 s, and another led 1 s later. That was before late timers counted |
| Every member's link has 4 Mbit/s | One handover in 60 s |
| Every member's link has 40 Mbit/s, and one commit has 20 MB | No election, though commits waited 7.8 s for it |

In one fault run, with 100 commits a second, the leader gave up 5 s after its link thinned, 3 s after its disk slowed, and 3 s after its large packets were dropped. No promise was broken.
With late timers counted, `starve-leader` took 11.1, 9.7, 2.7, 6.7 and 3.5 s. The machine's load reached 180, and that fault forks `kill` for each burst. We traced the 6.7 s: the leader had run freely for over a second, which begins the count again.
Later one process sent the signals without forking, so that the leader ran for 10 ms in every 200. It gave up after 3.2 to 4.8 s in seven of seven trials, three of them under load, with the machine's load near 100. The rule was left as it is.

## Wrong guesses

- **The median wait would show starved cores.** It took 11 s. A process that runs in bursts commits several entries quickly within each, and those broke the run of late periods. The median is now weighted by time.
- **An entry's wait would cover all of a commit's.** In a fault run the leader ran in longer bursts, finished its entries within each, and kept the lead for all 20 s. Commits waited before they became entries.
  Every member now adds how late its loop's timers ring.
- **Sending no entries to a follower that is down would change nothing.** A member that returned from a forced recovery had learned of its wrong state only because the failed appends had moved the leader's next index.
  Without them the leader took the member's word, went past the end of its own log, and sent heartbeats that named no entry. `ForcedRecoveryTest` failed, and `Appender` now never goes past that end.

## Limits

A member of 0.4.0 cannot rehearse, so a new leader needs a majority of new followers. A leader whose link is thin only toward gateways or stores is not judged, since its entries do not wait.
An independent tester (a model) found [two cases that 0.4.0 had handled](bugs/slow-members-kept-the-lead.md).
A handover could also [stop commits for five seconds](bugs/handover-stopped-commits-for-five-seconds.md).
