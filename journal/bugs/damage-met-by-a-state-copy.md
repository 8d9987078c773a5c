# Damage that a peer's state copy met stopped the leader, and its table was kept

- **Found by** a model, reading the code, and then shown in the simulator.
- **Cause.** `StateCopy` read the table unguarded. The leader stopped just when another member was empty, and opened the same table at its next start.
- **Fix.** The damage is noted like that of any read, and the member gives up the lead, so that the copy comes from another. It replaces its table once the others are proven.
- **Not chosen.** Only failing the request. Members copy from the leader, so the empty one would have asked it for ever.
- **Test.** `LedgerDamageStoriesTest.damageThatIsMetWhileAPeerCopiesTheStateHasTheTableReplacedAfterwards`.
