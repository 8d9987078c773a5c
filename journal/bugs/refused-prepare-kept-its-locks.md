# A refused prepare kept its locks, and a repeated refusal named no object

- **Found by** an independent tester (a model), and by the check of a fault run's record.
- **How it showed.** After `INVALID` for a `prepare` with `keepLocks`, every writer got `CONFLICT` for the whole lease. A repeat of a commit that was refused for a lock got `CONFLICT` with no `ids`.
- **Causes.** The leader keeps the locks whenever a proposal is out of date, and never heard that the second validation had refused it. The log held only a refusal's ground.
- **Fix.** The gateway sends `Unlock` before it gives such a refusal. A `Refused` record holds one id at fault. Both begin when an upgrade is finalized.
- **Tests.** `aRefusedPrepareKeepsNoLocks` and `aRepeatedRefusalNamesAnObjectAlsoAfterARestart` in `OutcomeStoriesTest`.
- **Other options.** An abort in place of `Unlock` would turn each repeat's answer into `EXPIRED`. Keeping all ids would take up to 8 kB for each refusal.
- **Cost.** One round trip for such a refusal.
