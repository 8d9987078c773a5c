# A host name with `_` is taken, and no cluster forms (open)

- **Found by** an independent tester (a model).
- **How it shows.** Nodes with such host names start, but never form a cluster, and nothing names the cause. It was seen once.
- **Cause.** `NodeSettings` takes any host name. What fails later has not been traced.
- **Not yet tried.** Refusing the name at the start.
- **Test.** `NodeSettingsTest.aLedgerHostWithAnUnderscoreIsRefusedByName`, expected to fail.
