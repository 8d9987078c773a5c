# Some of an operator's actions leave no record

**Found by** an independent tester (a model), from the manual.

**Fixed.** A request over 64 KiB was logged only by its size, and could still act. It is refused. Printing it would take memory that nothing charges for. `AccessTest` checks it.

Later lines pushed actions out of a gateway's 16 MB of log. The actions also go to a file of their own, with the same bound. `NodeLogTest.aFloodKeepsTheOperatorsActions` failed before. A file with no bound would let a script that renews a hold fill the disk.

**Not changed.** Commands that use the secret pass no gateway, and are not logged. The manual promises a record only of what passes a gateway.
