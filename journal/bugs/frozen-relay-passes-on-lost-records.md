# A relay that was frozen passed on records that the ledger had lost

- **Found by** a story, after an independent tester (a model) doubted a change to the simulator's script. Neither the bug nor the fix has been shown on real processes.
- **How it showed.** The relays were frozen, the ledger lost its newest records, and one store had missed those. When the relays ran again, that store got them. No store could then go on from the kept log. No data was lost, but the stores had to be salvaged.
- **Cause.** A relay dropped its tail by a timer, after 2 s without a record. After a freeze, a reply that was waiting started that timer again, and a waiting pull could come before it.
- **Fix.** The timer is gone. A tail expires 2 s after the relay asked for its newest record, and `Channel` looks at the clock whenever it answers.
- **Cost.** While a relay's pulls take over 2 s each, its nodes pull from the ledger's members.
- **Limits,** by reading. A relay behind another can serve a record for 2 s more. An answer that was already on its way to a store still arrives.
- **Test.** `RelayRecoveryStoriesTest.norFromRelaysThatWereFrozenWhileTheLedgerWasLost` failed before.
