# An upgrade could not go on after two kinds of failure

An independent tester (a model) tried both.

| what went wrong | the fix | test |
| --- | --- | --- |
| One ledger member died while `upgrade` restarted another, so commits stopped. Running it again failed too, since it asked for the status before it started any node. That order protects a 0.2.0 cluster's folders | A stopped node starts first if its folder's label shows that 0.3.0 or later has run there | `RollingRestartTest` |
| On a disk with no byte left, saving a higher cluster version failed | It takes room from the ballast, as a start does. Gateways and relays have no ballast | `VersionFileTest` |
