# A connection that never opened was not dialled again

**Found by** a model, by reading the code.

**How it showed.** A peer accepted the connection and never answered, as when its machine dies just then. The client never used that gateway again.

**Cause.** gRPC has no limit on the handshake, and its keepalives begin after it.

**Fix.** `Connection.redial`, which each probe and each long call makes, starts a new connection once it has found the old one opening for 10 s.

**Test.** `ConnectionTest`.
