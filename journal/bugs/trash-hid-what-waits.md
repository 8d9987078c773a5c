# The trash hid some of what waits

**Found by** independent testers (models).

## After a restore, `preview` added up unrelated subtrees

It showed 220 subtrees as 110, with every size wrong, and gave no sign. Whoever relinked the tops that he wanted would have lost the others.

- **Cause.** A build takes all the garbage that came with a restore for one commit's, and lets a commit have only so many groups. Only a comment in the `.proto` said that a row can be several subtrees.
- **Fix.** `preview` marks each row that is not known to have exactly one top, says "at least" of their number, and names the command that keeps them all. A build also gives as many subtrees their own rows as the judge does, 256 in place of 128, so that a restore lists a commit's trash as the first database did.
- **Options that lost.** A row for every subtree: each group costs the build a walk and a log record, and a partition finds an object's group by looking through all of them, so a million orphans would need another index. Calling the preview incomplete: every orphan is counted, and `grace` refuses to act on an incomplete one.
- **Cost.** Up to twice as many walks for a build's old garbage. It was not measured.
- **Left.** Past 256, a folder may have no row of its own. `preview --id` and `explain` find it.
- **Tests.** `UnsureAnswersTest`, `BlameStoriesTest`.

## Three smaller ones

| how it showed | cause and fix | test |
| --- | --- | --- |
| A search by token missed an unlinked upload that showed that token | It looked only at the token's commits that dropped a reference. It now goes on to the others. For a token with over 10,000 commits in the period it says that the list is incomplete | `PreviewsTest` |
| After an outage of 145 s, a commit of 150 s ago was "about 3 s ago" | Ages are by the windows' clock, which stands still without a leader. Where the TIDs have run further than that clock, the age is given as "at least". The TIDs cannot replace it, since a fast clock makes them jump too | `ExplanationsTest` |
| After a pause, `winnow-zodb restore --oid` refused every `TOP` of a large Plone folder | Each row is named after its lowest id, which need not be the folder. The command now walks up from that object to the item of that name, or else down. Walking only up was the first try, and failed on the real site: the folder reached none of its four tops | `test_any_object_of_a_deleted_folder_leads_to_it` |

## Two on the page

| how it showed | cause and fix | test |
| --- | --- | --- |
| Explain kept an old answer while the collectors were down | The next call can take a minute to fail. After 8 s the page takes the answer away | `StaleListPageTest` |
| A conflict in "Put the references back" was a dead end | Only a whole undo was planned again. Now both are | `OutcomePageTest` |
