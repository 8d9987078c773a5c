# A folder that lost a page does not overtake the judge

Open. 0.5.0 does not have it.

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** With the judge behind the window, none of 20 deleted folders that had earlier lost a page went before their verdicts. All 20 other folders did. Nothing is lost, and the lag is reported.
- **Cause.** [A fix of wrong verdicts](overtaken-rows-went-before-the-judge.md) forbids relying on a referrer that was reclaimed for a later, unjudged commit. `Overtaker` knows only that a referrer is reclaimed, and not for which commit, so it relies on none. The deleted page's parent pointer is such a referrer.
- **What would fix it.** `GetSpans` would also say for which commit a row was reclaimed, as the witnesses can tell. That changes a message.
- **No test yet.**
