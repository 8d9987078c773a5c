# The health and an alert hid trouble

**Found by** an independent tester (a model), on real nodes and by reading.

**`healthy` while a full disk refused commits.** The full disk was only a blocker. Health uses the same rule as admission, `Heartbeat.storesCommits`. `SpaceStoriesTest` checks it.
The cost is that `upgrade` and `rotate` restart no node while a disk is full, and that `up` waits 30 s for health.

**`WinnowNodeDown` cleared after five minutes.** A dead node leaves the status, and its series ends. The rule goes by the node's last two minutes, for a week. `alerts.test.yml` checks it.
An alert that latched itself would never end for a retired machine. The cost is that a gateway or relay that is stopped for good needs a silence.
