# Where the time goes on 64 machines

## The questions

One machine cannot answer these: its nodes are equally fast, its network costs nothing, and it has no long tail.

1. With epochs, repeated calls and the pruning floor, does the judge survive a detach of 50 million objects among 200 million, which stopped 0.4.0 for good?
2. In each phase of that run, do the machines compute, send, use their disks or wait, and why are the last ones last?
3. Are commits steady soon after every machine has lost power?
