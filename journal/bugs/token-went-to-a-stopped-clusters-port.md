# A command sent the operator's token to whatever had taken a stopped cluster's port

**Found by** reading the code. On loopback there is no TLS, and `--dir` connected to every address in `cluster.json`.

**Fix.** With `--dir`, a command calls only gateways whose process runs, which it finds as `down` does. It waits for one until its timeout, and then fails as `UNAVAILABLE`.
A gateway that stops during the command, or is still starting, leaves a short gap. Closing that would take TLS on loopback, which every `curl` in the manual would have to follow.

**Test.** `ForeignFilesTest.nothingIsSentToWhatHasTakenAStoppedClustersPort`. Before the fix its listener got a connection.
