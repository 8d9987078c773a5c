# While one kind of call was refused, a frozen gateway went on getting a third of the rest

- **Found by** an independent tester (a model), who had the clients.
- **How it showed.** With the collectors down, one gateway frozen and five `referrers` calls a second, 193 of 591 reads took 2 s or more.
- **Cause.** Any `UNAVAILABLE` made a gateway suspect, also one that it had answered itself. With all suspect, the client took them in turn.
- **Fix.** Doubt has degrees: a failure, an unanswered call, a failed probe. A call goes to a gateway with the least.
- **A wrong turn.** At first a probe that failed quickly lowered the doubt. A keepalive that closes a frozen gateway's connection fails the probe so, and 35 of 594 reads were still slow. Only an answer lowers it now.
- **A regression, found by the tester of this fix.** A probe that was refused at once ranked better than one that timed out, so a dead gateway got every attempt while the other was slow. Every failed probe now ranks alike (`aGatewayThatIsDeadIsNotPreferredToOneThatIsSlow`).
- **Options.** Trusting a gateway that answers `UNAVAILABLE` would keep calls on one that is cut off from the ledger.
- **Test.** `ClientFailoverTest.aSilentGatewayIsStillAvoidedWhileTheOtherRefusesSomeCalls`.
