# What would gain most after 0.3.0

1. **A build of the index that cannot lose its work, and then two billion objects again.** Builds began again on 64 machines, on 1,000 nodes and [with two billion objects](two-billion-objects.md).
   Where we found the cause, a fixed patience had taken a busy node for a lost one. Any new marker cancels all that was done. Keeping each partition's progress in the log would bound that loss,
   and could let finished partitions reclaim. Until this run passes, nothing shows that a burst costs the same in a graph that is larger than memory.
2. **A judge that is not one serial loop.** It limits a tangled load, the peak rate of commits with reclaiming, and clusters with 1,024 partitions.
   The cheap step is one call for each node in a round, in place of one for each partition. The real one is to judge commits that share no objects side by side, which needs the model first.
3. **Work that moves away from a slow machine.** On a fleet, the collectors used a fifth of their cores during a burst, while one saturated machine and the pacer set its time.
   A partition's lead should move, and the pacer should go by the harm that its own node does.

## Leads that nobody had time for

- A 50M burst spent 68 s between its walks and its verdict, and 114 s between being condemned and reclaimed. Neither was profiled.
- On eight machines, an import left two stores behind almost from its start and never took them up again. They then had to copy everything, during the build.
- When 22 of 64 stores were down, their partitions began to move after five minutes, which loaded the survivors. `fleet-run` should also restart a node that dies.
- `Loading.requireWhole` brings every id to the importer. It passed at two billion, with 32 GiB there.
- Ratis still takes about a third of the ledger's CPU. No other Raft library was tried, and the peak on four cores is no better than 0.2.0's.
- A commit of only edits, sent by hand without `after`, can still be applied twice if a proxy holds a copy for over ten minutes.
- A new leader keeps no disk room for the lists that transactions prepared before it will rewrite.
- No independent tester has tried these on real processes: purging by ranges, the page's actions, a rotation with TLS, and `after` across a restore.
- The simulator has not run 100,000 seeds on this release.

[Open leads](open-leads.md) has the older suspicions.
