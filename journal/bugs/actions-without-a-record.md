# Some of an operator's actions leave no record

**Found by** an independent tester (a model), from the manual.

**Fixed.** A request over 64 KiB was logged only by its size, and could still act. It is refused. Printing it would take memory that nothing charges for. `AccessTest` checks it.

**Open.** Later lines push actions out of a gateway's 16 MB of log, which `NodeLogTest.aFloodKeepsTheOperatorsActions` shows. Commands that use the secret pass no gateway and are not logged, which no test shows. No fix was tried for either.
