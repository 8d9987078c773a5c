# A collector could answer for the dead store whose address it had taken

- **Found by** an independent tester (a model), by reading, and shown in a unit test. It was not seen on real processes.
- **Cause.** A request carries the name that the caller's topology gives to the address. For up to 2 s both nodes can be listed as up, and the later one's name was used.
  Stores and collectors answer the same probe, by which a store decides whether its old data is safe elsewhere.
- **Fix.** While two nodes that are up have one address, requests carry a name that neither accepts. Once the dead one is marked down, probes and reads leave it out.
- **Cost.** The new node serves up to 2 s later.
- **Test.** `AddressingTest`.
