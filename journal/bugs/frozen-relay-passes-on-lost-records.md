# A relay that was frozen passes on records that the ledger has lost

**Open.**

- **Found by** a story, after an independent tester (a model) doubted a change to the simulator's script. It has not been shown on real processes.
- **How it shows.** The relays are frozen, the ledger loses its newest records, and one store has missed those. When the relays run again, that store gets them. No store can then go on from the kept log. No data is lost, but the stores must be salvaged.
- **Cause,** by reading. A relay drops its tail by a timer, after 2 s without a record. After a freeze, a reply that was waiting starts that timer again, and a waiting pull can come before it.
- **Not tried.** Each channel could refuse a tail that is over 2 s old, counted from the question that brought its last record.
- **Test.** `RelayRecoveryStoriesTest.norFromRelaysThatWereFrozenWhileTheLedgerWasLost` is expected to fail. The story without the freeze fails if the timer is taken out.
