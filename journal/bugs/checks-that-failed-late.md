# A checked record and a seed failed through their checkers

Both ran on `0da5d9ab`. Neither showed a fault in Winnow.

## The record

It had three minutes of load from 96 editors, with five stores and faults. Its checker was written for 0.4.0, and broke four rules.
An independent tester (a model) judged each against the manual. That record was no longer at hand, so each cause was shown again by itself.

| rule | broken | cause | the rule now |
| --- | --- | --- | --- |
| Accepted writes and checks had the version | 1 of 692,301 | A transaction had staged two checks of one object. After a conflict its `prepare` sent one new check, which replaces both, as the API says. The recorder renewed only the first in its own notes | Unchanged. The recorder renews all that are replaced, and now also sends stale checks beside current ones, in different parts |
| An undo overwrites nothing that was written since | 1 of 174 | Since 0.5.0, an object that holds what the commit left is [no conflict](newest-first-was-refused.md) | The body and the list must be the same, and the write must be from before the ticket. A refusal must have one of those causes too |
| An undo detaches no work of another commit | 1 of 162 | The same, for an object that the undo detaches | It must hold what it held after the commit |
| Lists show the metadata of commits and versions | 269 of 2,457 | An undo or a relink now has a note as its metadata | The note must have its exact text. Nothing had documented it, so the `.proto` and the changelog now do |

- **Two checks of one object** were tried on real processes in 288 arrangements: the stale and the current one in either part or in the `prepare`, in both orders, with and without a write, and also after an earlier `prepare` had replaced them. Just those were prepared in which the `prepare`'s own check replaced the stale one.
- **Undos.** A new record had many edits that change nothing. The two old rules broke on it 13 times in 94 and 5 times in 75, and the new ones never.
- Planted lies show that each of the four rules can still fail. [The check of 0.5.0](../promise-check-of-0.5.0.md) has the runs.

## Seed 5151

It was the oracle's mistake. A commit had linked an orphan again, and its undo would have detached that. The commit had just left the window, and something had been reclaimed since, so the gateway could not tell that the object had been in the trash, and refused.
The oracle allows that, but looked for what the undo would cut off only at later commits, and there was none. It now also looks at the call's start.
