# A fetch was answered at a lost TID

- **Found by** a model, by reading the code.
- **How it showed.** A gateway and a store that were cut off from a recovered ledger answered from the lost history for as long as the cut lasted.
- **Cause.** A fetch asks no leader, and trusted the leader's last answer for ever.
- **Fix.** That answer lasts for one second from its question, which is less than it takes to restart a ledger on an older log. After that a fetch is a plain read, which renews it.
- **Options.** Asking the leader at every fetch needs no assumption about time, but undoes what the call is for.
- **Tests.** `aFetchAtALostTidIsRefusedBeforeItsGatewayHasHeardOfTheRecovery`.
- **Cost.** One trip to the leader a second for each busy loop. A fetch waits, like a read, once there has been no leader for a second.
