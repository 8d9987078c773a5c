# Tests that were replaced after 0.4.0

No test, oracle or promise may become weaker, and someone who did not write a change checks it. An independent reviewer (a model) read the changes to tests, oracles and mutants from `42a5cac3` to `e3a20202`, and ran few of them.

## Weaker without need, and restored

| what | verdict |
| --- | --- |
| `aKeptVersionGoesWithItsObject` and its mutant | The old test was right, and [the system is fixed](bugs/reclaimed-objects-kept-their-versions.md) |
| The verdict "suspended", and `WinnowErasureBroken`, while versions are kept | They [hid all other late erasure](bugs/kept-versions-hid-late-erasure.md). Fixed |
| `electionsDoNotRestartTheLogsWaitForAStoreThatIsDown` | It looked only at the cut. It again requires that the members' files go within 15 s |
| Mutants `newest_question_first` and `rest_counts_as_asked` | Their code still guards old questions. They are back, with a story |

## Weaker, because the design is

| what | verdict |
| --- | --- |
| A pause keeps what moves replaced, and a question what later dropping commits replaced | The price of [the floor](pruning-floor.md). The guarantees already suspended erasure in both cases, and the lag now shows it |
| Until the upgrade is finalized, plain saves wait for the judge too | **Open.** If the collectors are down for long then, erasure misses promise 6. The lag shows it |
| A cut that is pasted at once cost under 5 rows, and a tree that is made before it is linked under 10 | Both now cost about three rows an object, the price of [removing the pins](bugs/cut-folder-freed-waiting-orphans.md). For the tree, that is all the judge's work, with no sweep, and the new bound is 3% above it |
| The mutants of pins, and of the review of kept versions | Their code is gone. That of `questions_in_moves` and `tops_by_their_rows` stays for the data of 0.4.0, and **no story reaches it** |
| Tests of cluster version 4, and the forms of requests among collectors | [Gone with what they tested](dropping-cluster-version-4.md). Old fixtures must still open |
| `aMoveThatTheLastReleaseLeftPinnedHidesNothingMore`, which is new, reads the status past the oracle | The oracle knows no pins. The story checks the question and the count itself, but not the lag |
| A ZODB job that writes after the migration's end | The old test never passed. The new one requires a refused release and a list. Only the operator's fence prevents the write, and no test tries the fence |

## As strict, or stricter

| what | verdict |
| --- | --- |
| Oracle: an undo compares content, not versions | Sound. Body and list must equal what the commit left, and a write after the ticket still bars it. A refusal is accepted in fewer cases than before |
| Oracle: a refusal for a drop from a move's new place | Not looser. The old rule accepted any drop since the ticket |
| Oracle: `relink --commit` | New. It does not check that the linked objects are that commit's tops. Only stories do |
| Oracle: the reclaim lag leaves out the wait for an approval | Sound. It excuses only what a logged question reaches, and only while that stands. The status says "suspended" meanwhile, and the lag grows if the collectors die |
| Oracle: pins, and four excuses for version 4 | Stricter |
| The other three tests of a store that is down | Sound. The lag is higher for five minutes, and the old bounds hold after that. A running node that is cut off for longer is not counted, as before |
| `aFloodOfSmallSavesLeavesRoomForAnOperatorsRelink` | The test was wrong. A commit may take half of the room, so a small one is meant to fit where a large one did not. The relink now meets a fuller disk |
| `PlacementByRoomTest`, with a disk of 75,000 for 70,000 | Sound. Repair now stops at 85%, which `ZoneLossTest` checks. A fourth copy still does not fit |
| ZODB: two databases, and the time of an undo | Stricter. The first requires a commit in all three, and the second compares every object |
| `whatWasKeptIsErasedAfterTheResume`, `anApprovalLetsItGo` | Sound. With the collectors down the orphans stay, so the undo must too |
| Undated `finish`, late copies of parts, the page's undo past its window, counts of cut folders, `SilentLinkTest`, `FormatsTest` | Each requires the new outcome as exactly as it did the old |
| `LaterChangesTest`, and the mutant `dates_until_judged` | Gone with their code. `PastTest` compares with brute force |

## Promises

| changed line | verdict |
| --- | --- |
| Guarantees: the versions that "a commit replaced, if it dropped a reference" stay until it is judged | Wider words for what 0.4.0 did, since only a verdict tells a move from a detach |
| Guarantees: a slow leader, and fast clocks | Stronger |
| Guarantees: every disk goes back without `--restored` | It was a known issue, and follows from the row on two ledger disks |
| Clients: two databases, and `allow-outside-references` | Stronger. A site with a second database must change its configuration, or does not open |
