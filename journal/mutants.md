# Can the simulator fail?

**Problem.** Thousands of clean seeds say nothing if the oracle is blind or the workload never comes near a race.

**Choice.** Take each rule out of the real code and see. Switches in the code were ruled out. Patch files break whenever the
formatter moves a line, so a mutant is a piece of text, matched whatever its white space, and its replacement. Only the
changed file is compiled, into a folder that comes first on a fresh class loader's path.

The first hunt counted any failing seed, and so "caught" six mutants with seed 366, which failed because of a real fault
in the gateway. A seed now counts only if the real code passes it.

**Result.** All 57 mutants are caught: 52 by seeds and 5 by stories. The seeds below are the lowest that fail, from one hunt
at `6883484` of up to 20,000 seeds for each mutant, which took 17 minutes. The two rules of [kept climbs](kept-climbs.md) came later, and were hunted at `3e920ba`.
The whole hunt was repeated at `826b1ea` and `c5b232b`, and caught them all again. At `e57c464` it missed `pin_while_copied`, which now has a story.

## Caught by seeds: the design model's rules

These are the 33 rules whose mutants the model of the design catches, and its `stamp_age`.

| seen as | rule (seed) |
| --- | --- |
| reclaimed inside the window | `used_check` (0), `used_on_add` (0), `used_on_write` (3), `seal_writes_and_links` (4), `seal_writes` (5), `used_on_drop` (6), `through_f` (9), `seal_links` (18), `chain` (333), `live_seal` (477) |
| a commit that should have been refused | `oldest_answer` (1), `written_since` (1), `memory_age` (4), `reclaimed_since` (4), `check_after_wait` (5) |
| deleted twice | `holds` (0), `read_p` (0), `report_reclaimed` (3) |
| a wrong answer or record | `abandon` (32), `term` (357) |
| Coverage broken | `suspect` (1) |
| garbage stays | `give_way` (0), `queue_created` (0), `cursor_no_skip` (3), `hold_lease` (49) |
| the cluster never comes to rest | `queue_on_release` (0), `due_at_used` (1), `stop_at_lost` (6) |
| hidden lag | `stamp_age` (5), `cursor_waits` (6), `durable_release` (13) |
| a false finding of the audit | `coverage_wording` (60) |
| a node raises an alarm | `leave_with_reach` (0), `propagate` (0) |

Three needed more than the first workload or the plain edit:

- `live_seal` needs a stall of over 2 s between the report and the Execute, with a commit inside it. It outlived the first 366
  seeds, so we added a fault that delays sweep steps by about that much.
- `give_way` cannot fail by itself: sweeps condemn in ascending order, so they cannot wait on each other in a circle. The
  mutant also shuffles the chunks, as the model does.
- `stop_at_lost` is made redundant by two later shortcuts; the model agrees (6,000 histories clean with them, 57 of 600 stuck
  without). The mutant removes all three. Its hunt was very slow, since a collector that goes in circles fills its trails; at
  `fbc32bd` we stopped it after nine minutes on a busy machine. A run now fails once the collector has written 20,000 records.

## Caught by seeds: 18 other rules

| seen as | rule (seed) |
| --- | --- |
| the window is short | `monotonic_clock` (0) |
| a commit that should have been refused | `sighting_position` (1) |
| a wrong answer or record | `read_after_write` (2), `confirmed_leader` (6), `successor_term` (6), `request_ids_saved` (13), `recall_before_refusal` (42), `whole_execute` (110), `healthy_ledger` (660), `body_checksum` (1,015) |
| garbage stays | `tops_of_cycles` (0) |
| Coverage broken | `stamp_until` (6), `suspect_before_stamp` (6) |
| the cluster never comes to rest | `two_copies_before_cut` (165) |
| hidden lag | `silent_lag` (6) |
| a node raises an alarm | `segment_fsync` (4), `move_to_free_pages` (53) |
| a store frees a body twice | `resumed_visit` (115) |

The ordinary tests run 300 seeds, which would not notice five rules going: `chain`, `term`, `live_seal`, `healthy_ledger`
and `body_checksum`. The numbers move with the code and the workload: `chain` fell at seed 7 at first,
at 1,747 at `fbc32bd`, and now at 333.

## Caught by stories

| rule | story | without the rule |
| --- | --- | --- |
| `save_before_punch` | `PunchStoriesTest`: a kill at the first punch after a move | a moved body reads as damaged |
| `fsync_after_punch` | `PunchStoriesTest`: a power cut a minute after the last punch | 397 KB on disk where 16 KB were |
| `pin_while_copied` | `PunchStoriesTest`: the files of a copy arrive slowly, while half of the bodies in them die. Seeds found this only by luck: first at 2,652, and later not in 20,000 | 290 reads of the new copy are damaged |
| `reclaimed_stays_reclaimed` | `ReadStoriesTest`: the leader stalls before it applies an Execute; one read goes to a copy that has it, the next to one that does not | an object is present after it read as reclaimed |
| `many_stay_reclaimed` | the same with 101 ids, for which the gateway does not ask the leader about each | the same |

The hunt at `6883484` missed two of the three that it had, and both misses were the tests' fault.

- **`save_before_punch` had rotted.** Its story killed the store at the first punch in any of four partitions. With the
  redesigned cleaner, that punch was often in a partition where nothing had moved, and otherwise the periodic save could still
  win. The story now has one partition: the mutant loses bodies in 11 of 20 seeds, and the story runs 8. Nobody had noticed,
  because these mutants ran only in the hunt. They are now in the ordinary tests, and each must fail with its own symptom.
- **`reclaimed_stays_reclaimed` outlived 20,000 seeds**, although one seed in about 3,000 had found the fault that it restores.
  The rule is not redundant. The leader corrects a read only if some of its objects are reclaimed and others are not, so nothing
  else protects a read that one stale copy answers whole. The first story for it (`1fe68ba`) relied on random delays, passed
  without the rule, and was deleted. The new one stalls the leader outright, and the mutant fails it in 20 of 20 seeds.

`many_stay_reclaimed` is the other half of that rule. It was added with its story and has not been hunted with seeds. Our first
try cut the stale copy off from the whole ledger, and missed: the copy lacked the Seal too, so even the mutant waited for it.

## The three that survived the first hunts

| edit | clean seeds | why | what became of it |
| --- | --- | --- | --- |
| punch without waiting for the save | 1,500 | the save nearly always wins the race, and a restart replays a deletion before it serves | The rule is needed for bodies that were *moved*, which no replay restores. A story with one store, a very slow disk and a kill at the first punch loses them |
| no fsync after a punch | 1,500 | it only leaves stray pages, and the next append syncs the file anyway | A story that stops writing and cuts the power a minute later finds 397 KB where 16 KB were |
| a recall does not wait for a copy admitted meanwhile | 366 | the rule did nothing | Deleted |

The argument for the last: a refusal rests on something that was in the log before the recall. If that ground lasts, as a stale
version or a reclaimed id does, no copy of the request can be admitted after it, and those admitted before it are covered by
the recall's one round. If it does not last (a reference to an id that is created later), a copy can be admitted just after
the answer as well as just before, so waiting longer promises nothing. The API's page states that exception.

## The hunt for 0.2.0

It ran at `de771af7` and just after, on a crowded machine, so most rules got 1,200 seeds. Of 84 rules, seeds caught 81. The latest were `memory_age` (2,036) and `spread_unchanged` (2,941).

| rule | clean seeds | what became of it |
| --- | --- | --- |
| `newest_evidence` | those of about 13 minutes | It needs an Execute that arrives after its seal has lapsed and another has begun. `SealStoriesTest` forges that, and the mutant deletes a reachable object |
| `confirmed_leader` | 1,200 | It once fell at seed 6; why it no longer does was not traced. `CommitPathStoriesTest` asks a deposed leader for its position |
| `spread_acknowledged` | 6,000 | A story catches it: [see below](#stories-for-the-survivors) |

The two stories are narrower than a seed: they show that the rule acts, and not that the oracle would notice its loss.

## The judge

The 18 mutants of the old counts went with them; `gate_limit` and `ask_when_lowered` stand for the rules that remain. `support_noted_late` became `late_lines`.

**Six stories still passed, and had stopped needing their rules.** Nothing but their mutants showed it.

| rule | why its story missed it | now |
| --- | --- | --- |
| `chain_gaps`, `chain_sole_referrer` | The story counted only sweeps that were tried again, and half of its chain fitted a batch | Twice the links, and the judge's attempts count |
| `spread_horizon`, `spread_copies` | The judge did the walk, and the set was proposed as marked | `SpreadSweepStoriesTest`. Asking why led to [a real fault](bugs/judges-copy-was-the-only-witness.md) |
| `rerank_era` | The late line was for an unmarked object, which ignores it anyway | It is for a detached ring |
| `gate_limit` | Probably because the order itself ends the sets that are open | The first step is held up across the order |

**Seeds are too thin for the rules between commits.** Editors pause for up to 1.5 s, so a batch mostly holds one commit. `as_of_support` first fell at seed 196, and objects overtook
in 6 of 300 seeds. `JudgeHistoriesTest` makes 300 commits in bursts, with prompt pastes, while the judge is frozen or slow. It catches 23 mutants, each in its first or second history.
The simulator's own workload still has no such habit.

| caught by | rules |
| --- | --- |
| seeds | `as_of_rows` (2), `as_of_wide_rows` (2), `check_the_border` (2), `as_of` (5), `harmless_until_large` (23), `pieces_saved` (23), `harmless_until_changed` (36), `as_of_support` (196) |
| histories | 23 |
| scripted stories | 27. Six of them had outlived 14 histories: `no_support`, `stale_support`, `stale_support_unjudged`, `support_ranks_lower`, `pin_holds_in_large` and `created_later` |

These were tried, and are in no list. The machine was crowded, so the hunts were short.

| edit | result |
| --- | --- |
| a large commit's check of supports ignores ranks | 100 seeds and 4 histories clean |
| an early sweep may pass the judge | the same |
| a suspect is due with its use, not its mark | 4 histories clean |
| rows are read though the judge has passed the lens (two places) | the same |
| a large commit's lines may raise ranks; a verdict of lines adopts pieces | the same |
| a restart forgets which changes are in doubt; a mark after the horizon is no anchor | caught, but only by the 13th and the 3rd history, which other changes would shift |
| a large commit revives from marked referrers | 14 histories clean. The lens hides those, so the edit changes nothing |

Not tried: the deposed judge's empty verdict, sweeps' lines during an unmarking, overtaking's test of later uses, and reading a hub from its lost support.
Five older rules whose edits were refitted fall again by seed 8: the three `used_on`, `due_at_used` and `strictly_lower`. The other older ones were not hunted again. Those about ranks now act only in the trash, so some may need more seeds than before.

## Stories for the survivors

| rule | story | without the rule |
| --- | --- | --- |
| `spread_acknowledged` | A batch between workers is delayed during a climb of a live list | Live objects are marked |
| `lines_adopt_no_pieces` | The judge restarts just before its verdict on a large relink | Marks are gone too soon |
| `rows_before_verdict`, `lens_before_verdict` | A copy of a request arrives after its commit has been judged | It is answered. These two show that the rule acts, and not what harm its loss does |
| `overtake_unused` | An orphan is written during a long walk | It is condemned, and the witnesses spare it |

`chain_gaps` stopped failing once paths were read in bulk, which fills the gaps. The mutant now removes that too.

Four more edits were tried on 16 histories. Taking a sweep's lines during an unmarking is caught, but only by one of them, so it is in no list.
Three outlived them, and have stories in `RankStoriesTest`:

| rule | story | without the rule |
| --- | --- | --- |
| `lines_only_fall` | One large commit drops two objects of different ages that share a path. They must be tops: within one search, the second climb knows the first one's ranks | The audit finds an object whose support ranks higher |
| `support_ranks_lower_in_large` | A forged line of a sweep makes a ring of supports in a large set, which is linked again | A later detach of 51 objects is judged to detach none |
| `suspect_due_with_mark` | A member of a set that is not due is named as a suspect | It is named again 12 times. The rule only saves work, which is why no oracle missed it |

Not tried again: an early sweep that passes the judge, the deposed judge's empty verdict, and reading a hub from its lost support.
