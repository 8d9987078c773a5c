# Salvage called a body lost that an older generation had

- **Found by** an independent tester (a model), by reading, and shown in the simulator.
- **Cause.** A store keeps an old generation because it may hold the last sound copy of a body. `salvage` opened only the newest whole one.
- **Fix.** The other generations beside each copy supply bodies too, and nothing else. They may be of another history, so a body must have the wanted version, size and checksum.
- **Cost.** Their tables are open during a salvage.
- **Later** the generations beside a copy that salvage passes over were added.
- **Tests.** `SalvageStoriesTest.anOlderGenerationStillSuppliesABody` and `soDoesOneBesideACopyThatIsPassedOver`.
