# `can-stop` allowed stops that ended all service

- **Found by** an independent tester (a model), on 0.5.0, in three ways.

| how it showed | cause | fix |
| --- | --- | --- |
| One of two gateways reached no store, and the other could be stopped | Any gateway that sent heartbeats counted | It counts only if it reaches the ledger and every partition. The window's clock already had that test, and both now share it |
| One member of three was dead, another voted but was not heard, and that one could be stopped | Only sound nodes were ever listed as needed, even when they were too few | Every node that has a job is asked the same question: are the sound ones that would be left enough? |
| One gateway had been told to stop, and the other could be stopped | A node that is stopping sends heartbeats for some seconds more | Its heartbeats say so at once. Such a node of any role is not sound, and one that holds data keeps the status from being healthy |

- **Option.** Sending no heartbeats after SIGTERM would need no counter, but the node would still count for two seconds, and a store's last save must be heard.
- **Cost.** While a job has too few sound nodes, `can-stop` also refuses its other nodes, even dead ones.
- **Tests.** Three in `ZoneStoriesTest`, which failed before.

**Still open.** The tester of this fix found a fourth way, which 0.5.0 has too. If the gateways reach only one store of a partition, `can-stop` allows that store to stop. A gateway reports only how many partitions it cannot reach, and not which stores. `theOnlyStoreThatTheGatewaysReachIsNeeded` is expected to fail.
