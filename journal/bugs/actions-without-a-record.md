# Some of an operator's actions left no record

**Found by** an independent tester (a model), from the manual.

**Fixed.** A request over 64 KiB was logged only by its size, and could still act. It is refused. Printing it would take memory that nothing charges for. `AccessTest` checks it.

Later lines pushed actions out of a gateway's 16 MB of log. The actions also go to a file of their own, with the same bound. `NodeLogTest.aFloodKeepsTheOperatorsActions` failed before. A file with no bound would let a script that renews a hold fill the disk.

Commands that use the secret pass no gateway, and were not logged. `backup`, `restore`, `import` and `export` now first send their words to a ledger member, which logs them among its actions. A forced recovery's line goes there too.
`CarriedStatesTest` checks all but the last, and failed before. The command names its own user, so this is a record and no guard: whoever has the secret can leave it out.
Logging the requests themselves was not chosen, since an export sends only those that nodes also send.

**Not logged.** Those commands before an upgrade from 0.3.0 is finalized, since an old member lacks the request. `salvage` and `credentials`, which reach no node.
