# Nodes that had gone left no trace, and two racks looked healthy

**Found by** an independent tester (a model).

**How it showed.** A dead store left the status once its copies were replaced, though its disk still held bodies that had since been erased everywhere else. The alert guessed from old samples, so a retired gateway alerted for a week.
A cluster that had repaired the loss of a zone was "healthy", and nothing alerted.

**Cause.** The ledger recorded only the nodes that it still used, and health only says whether the copies that are placed are sound.

**Fix.** The topology keeps the nodes that were given up without a drain, until they return or `forget-node` names them. It keeps 200, and drops those without bodies first. The alert reads that list.
`Survival` works out from the sound copies which nodes and racks are needed. The same list, for two copies in place of one, answers `can-stop`.

We kept `healthy` as it is. Calling two racks unhealthy would stop every rolling upgrade of a cluster that has only two.

**Tests.** `ZoneStoriesTest`, and `monitoring/alerts.test.yml`. The fault `lose-zone` switched off a third of the nodes until their stores were replaced, and brought them back, at 100 commits a second. No promise was broken, and the longest gap was 0.2 s.
