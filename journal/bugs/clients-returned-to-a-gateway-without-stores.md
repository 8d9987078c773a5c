# Clients kept returning to a gateway that reached no store

- **Found by** an independent tester (a model), who cut one of two gateways off from the store, and not from the ledger.
- **How it showed.** Java and Python each spent 26 of 30 s stalled.
- **Cause.** Their probe read no ids, which needs only the ledger. So it lifted the doubt 250 ms after each failed call.
- **Fix.** The probe asks for the root's version, as `/readyz` does.
- **Tests.** `aGatewayThatReachesNoStoreIsAvoidedThoughItReachesTheLedger` in `ClientFailoverTest`, and its counterpart in `test_failover.py`.
- **Cost.** While all stores are down, a frozen gateway ranks no lower than a running one.
- **Not tried.** A growing pause before each probe would also help where a gateway reaches the root's partition and not another.
