# Can the simulator fail?

**Problem.** Thousands of clean seeds say nothing if the oracle is blind or the workload never comes near a race.

**Choice.** Take each rule out of the real code and see. Switches in the code were ruled out. Patch files break whenever the
formatter moves a line, so a mutant is a piece of text, matched whatever its white space, and its replacement. Only the
changed file is compiled, into a folder that comes first on a fresh class loader's path.

The first hunt counted any failing seed, and so "caught" six mutants with seed 366, which failed because of a real fault
in the gateway. A seed now counts only if the real code passes it.

## The design model's rules

All 33 rules whose mutants the model of the design catches, and its `stamp_age`, are caught. The lowest failing seed, at
`fbc32bd` unless noted:

| seen as | rule (seed) |
| --- | --- |
| reclaimed inside the window | `used_check` (0), `used_on_write` (0), `used_on_drop` (0), `seal_writes` (0), `seal_writes_and_links` (0), `seal_links` (9), `through_f` (15), `live_seal` (94), `chain` (1,747) |
| a commit that should have been refused | `written_since` (0), `reclaimed_since` (0), `check_after_wait` (0), `oldest_answer` (2), `memory_age` (20), `term` (232) |
| deleted twice | `report_reclaimed` (0), `holds` (1), `read_p` (9) |
| Coverage broken | `queue_created` (0), `cursor_waits` (0), `cursor_no_skip` (1), `suspect` (2), `stamp_age` (5, a later commit) |
| garbage stays, or the collector never rests | `hold_lease` (0), `queue_on_release` (0), `durable_release` (0), `give_way` (0), `stop_at_lost` (8, an earlier commit) |
| the safety rule had to stop a sweep | `used_on_add` (0), `propagate` (0), `leave_with_reach` (0) |
| other | `due_at_used` (0, hidden lag), `abandon` (15, an Execute of nothing), `coverage_wording` (241, a false finding of the audit) |

Three needed more than the first workload or the plain edit:

- `live_seal` needs a stall of over 2 s between the report and the Execute, with a commit inside it. It outlived the first 366
  seeds, so we added a fault that delays sweep steps by about that much.
- `give_way` cannot fail by itself: sweeps condemn in ascending order, so they cannot wait on each other in a circle. The
  mutant also shuffles the chunks, as the model does.
- `stop_at_lost` is made redundant by two later shortcuts; the model agrees (6,000 histories clean with them, 57 of 600 stuck
  without). The mutant removes all three. Its hunt is very slow, since a collector that goes in circles fills its trails; at
  `fbc32bd` we stopped it after nine minutes on a busy machine.

`chain` is the weak spot: it fell at seed 7 at first, and needs 1,747 seeds on the later code and workload. The 300 seeds of
the ordinary tests would not notice that rule going.

## Other rules

Caught within 200 seeds: `recall_before_refusal`, `request_ids_saved`, `confirmed_leader`, `successor_term`,
`read_after_write`, `read_last_write`, `sighting_position`, `whole_execute`, `monotonic_clock`, `segment_fsync`,
`two_copies_before_cut` and `silent_lag`. `body_checksum` needs 688. `reclaimed_stays_reclaimed` has not been hunted; the fault that it restores was found by one seed in
about 3,000.

## The three that survived

| edit | clean seeds | why | what became of it |
| --- | --- | --- | --- |
| punch without waiting for the save | 1,500 | the save nearly always wins the race, and a restart replays a deletion before it serves | The rule is needed for bodies that were *moved*, which no replay restores. A story with one store, a very slow disk and a kill at the first punch loses them |
| no fsync after a punch | 1,500 | it only leaves stray pages, and the next append syncs the file anyway | A story that stops writing and cuts the power a minute later finds 397 KB where 16 KB were |
| a recall does not wait for a copy admitted meanwhile | 366 | the rule did nothing | Deleted |

The argument for the last: a refusal rests on something that was in the log before the recall. If that ground lasts, as a stale
version or a reclaimed id does, no copy of the request can be admitted after it, and those admitted before it are covered by
the recall's one round. If it does not last (a reference to an id that is created later), a copy can be admitted just after
the answer as well as just before, so waiting longer promises nothing. The API's page states that exception.
