# Half-finished TLS handshakes used up a gateway

**Found by** a model, from a lead in the journal. A script opened 19,000 connections to its own gateway of 768 MiB. Each sent 32 KB of a handshake, and stopped inside a record. The gateway ran out of direct memory, and a sound client's handshake got no answer in 20 s.

**Cause.** The bound on connections allows 24 KiB of heap for each. Such a connection holds about 45 KiB outside the heap. Plain greetings, and oversized ones, had done no harm.

**Fix.** With TLS, only a quarter of the connections may be ones that have shown no token. In one run each, the peak of the process fell from 909,228 to 486,728 KiB, and the sound client was answered.

That alone would let a flood close a new client sooner. So the connection that makes way is now the oldest of the host that has the most, on every port.

**What remains.** A flood from the client's own address, as behind a proxy, or from thousands of addresses, can still close it before it shows its token. It then connects again. Nothing tells the two apart before the token. `aFloodClosesNoConnectionOfItsOwnHost` is expected to fail.

**Tests.** In `StalledClientsTest`, `underTlsOnlyAQuarterOfTheConnectionsMayLackAToken` and `aFloodClosesNoConnectionOfAnotherHost` fail without the fix. No test measures the memory.
