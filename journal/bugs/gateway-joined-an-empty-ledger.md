# Gateways joined the database that empty members founded

**Found by.** An independent tester (a model).

**How it showed.** After a power cut with the ledger's volumes not mounted, gateways gave ids twice and took a pause that was then lost. With the volumes back,
they stayed unavailable.

**Cause.** Only stores and collectors marked their folder with their database.

**Fix.** `Membership` marks the folder of every role but the ledger, whose log names its database, before it takes its first topology.

**Options and costs.** Exiting when a majority refuses would not have stopped the ids. A gateway's folder from an earlier release has no mark until its first
start. To serve a new database, a gateway or relay needs a new folder.

**Test.** `HistoryStoriesTest.aGatewayThatRestartsDoesNotJoinALedgerThatWasFoundedAgain`.
