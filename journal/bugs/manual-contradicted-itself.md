# The manual contradicted itself in seventeen places

**Found by** a model that listed the promises. Each was settled from the code, or from a run where one is named. Sentences have no test.

| | the question | what the system does |
| --- | --- | --- |
| 1 | Does a build outlive its coordinator? | Yes, through its deputy (`Bootstrap`). The sizing was stale |
| 2 | Does a new copy hold the log back? | An index copy does. A store's follows the log while it is made |
| 3 | May the log keep erased bodies for an hour? | That fell short of the promise: [its own bug](stalled-store-keeps-bodies-in-the-log.md) |
| 4 | Does the collector ever scan? | Only a search that is on a long chain does. The introduction now says so |
| 5 | How does one go back a release? | From an export or a copy made before the upgrade |
| 6 | How many lost ledger disks refill by themselves? | One of three, or two of five. The runbook knew only of three |
| 7 | What is the verdict with a detached set in use? | "Suspended" (`StatusReplies.judge`). The table also lacked the erasure lag and a lost body |
| 8 | Is a refusal final? | It was not: [its own bug](refused-commit-stored-later.md) |
| 9 | When is a snapshot too old? | A window after the commit that replaced it |
| 10 | How far does the feed reach? | A window, and at least a minute (`FeedTuning`) |
| 11 | Which fields may a reply lack? | `version`, `cutOff` and `formerParent` |
| 12 | What purge lag is usual? | 4.7 s in a run at 300 commits/s; the old picture had 18 s at 4,000. The runbook now says when to act: past the minute at which the status calls it a risk |
| 13 | Wait for `healthy`, or for 10 s of it? | The 10 s worked round a stale `healthy`, which the roll call has replaced |
| 14 | Does a failed read stop a node? | Not that of a store's body, which is repaired |
| 15 | Do lost bodies pause reclaiming? | No. Only the findings in the audit's table do |
| 16 | Has freeing 10 GB a machine been timed? | Yes, on four machines with warm caches |
| 17 | Is the picture of the status page today's? | It was not, and is taken again |
