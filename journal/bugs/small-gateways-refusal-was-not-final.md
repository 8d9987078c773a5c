# A small gateway's TOO_LARGE was not final

A gateway with too little memory for a commit refused it, and told nobody. If a gateway with more memory then started, as the refusal advises, an attempt that a proxy had held was stored after all.
A model had noted this when [other refusals were made final](refused-commit-stored-later.md).

The gateway now has the ledger log the refusal. It hashes the request where it lies, since it has no memory for a copy. Aborting the request id would have been simpler, but a client may split its commit and keep the id.

**Cost.** Once the memory has been raised, the same commit needs a new `requestId` for 10 minutes.

`LargeCommitsTest` restarts the gateway with a larger heap, and sends the request again.
