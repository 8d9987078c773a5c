# Two failures that no node can see

Both were found by models that read the documents. Both are open, and `UnnoticedStoriesTest` has a test of each that is expected to fail. None of the options below was built.

## Every disk goes back to an older copy

The cluster does not pause, so it reclaims orphans that only the lost commits had linked again. The copy itself still has them.

Take two histories. In one, all machines lose power at some moment, and start a day later. In the other, their disks are copied at that moment, the cluster runs for a day, and the copies are put back.
Every node then reads the same bytes and the same clock, so it does the same in both. In the first it must reclaim with no operator. Only something outside the disks could tell them apart:

| option | why not |
| --- | --- |
| Pause after every restart of all members | Each power cut would stop reclaiming until an operator came |
| Note the files' inodes or times of birth | It sees `cp`, but not a snapshot of a volume or a machine, and it pauses after each harmless move |
| Pause when a client shows a TID of the lost history | No such client need call before the window ends, and any application could then stop reclaiming |

## A short outage, or one between clients and gateways

That time counts toward windows. To the nodes, clients that are cut off are the same as idle ones, whose orphans must go.
A short outage could be taken back if a probe met it, but it can lie between two probes, whatever their pace. Taking back each slow probe [all but stopped the clock](window-ends-in-an-unnoticed-outage.md) in an earlier form.

A leader's clock that runs fast is different: comparing it with the other members' clocks would show it, unless they share a machine. That has not been tried.
