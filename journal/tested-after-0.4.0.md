# Trials of the first fixes after 0.4.0

The fixes to losses and wrong answers, the judge's epochs, the pruning floor and the slow leader's handover were each given to an independent tester (a model), together with older mechanisms.
Four testers and a reviewer found about twenty faults, nearly all where a new mechanism met an old one. Each has its file in `bugs/`.

## What the fixes cost the main job

`bench burst --import --size 5000000 --objects 200000 --warm-up 20s --duration 10s --no-audit`, with a window of 60 s and a sweep limit of 7.5 million, on 32 cores. The runs alternated, and all six passed their check.
`62b787a2` lacks the testers' last fixes.

| | 0.4.0 | `62b787a2` |
| --- | --- | --- |
| Time to space that stays, s | 20.6, 1.5, 4.7 | 4.2, 6.5, 7.1 |
| Ready to reclaim, s | 11.9, 22.6, 13.0 | 38.4, 9.6, 11.8 |
| CPU for a dead object, µs | 32, 37, 49 | 32, 30, 31 |
| Commit p99 after the window, against paused | 1.8, 2.4, 1.8 | 5.3, 2.3, 2.0 |
| Longest commit, ms | 92, 410, 76 | **5,866**, 77, 77 |
| Time that the cores waited for the host, s | 820, 1,343, 211 | 856, 19, 58 |

No gain or loss in time to space is shown. **One run stopped commits for 5.9 s inside the window, and we do not know why.** Its logs were not kept.
The host was busy, but it was busier in a run of 0.4.0 that had no such stop. The first suspect is the new handover, which a starved leader can set off.

## Records of clients under faults

An independent checker ran for four minutes with kills, freezes, cuts, old disks and operators' orders, on `62b787a2` and crowded cores. Its rules on lags, which used to be only leads, were made binding.

- No commit was lost, and no reachable object was deleted.
- The erasure lag covered the files in all 53 looks, and the reclaim lag was right in all 1,422 statuses. But one run of 0.4.0 broke none of those rules either, so this shows little. The stories are the evidence.
  The reclaim lag that was once [too low near faults](tested-after-0.3.0.md) did not show in any of three runs, and no cause was found for it.
- **It printed FAIL, for five undos.** Four went ahead after a later edit that had changed nothing. That is [the new rule](bugs/newest-first-was-refused.md), and the checker still compares versions.
  The fifth was an undo of links that was refused. Its commit had dropped an object's reference to itself and linked it elsewhere, which counts as a move. We did not establish that the refusal was needed.

## Seeds

On `62b787a2`, 1,900 seeds were clean: 1,500 from 250, and 200 each from 1,000,200 and 3,000,000.

## Not tried by anyone but its author

The call `keep`, the verdicts that mark a rebuild's overflow, the purge of kept versions, the calls that 0.4.0 may lack (`@Dispensable`), and the page's rescues.
