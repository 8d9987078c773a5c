# A call timed out although one gateway worked

- **Found by** a model, by reading the code.
- **How it showed.** With five frozen gateways ahead of a sound one, the waits add up to more than the 60 s of a call.
- **Cause.** Each silent attempt doubles the wait of the next, and a gateway was in doubt only once a call had failed there.
- **Fix.** After a silent attempt, both clients probe all their gateways at once.
- **Options.** Doubling for each gateway apart would make a slow but sound call try every gateway at each length.
- **Tests.** `aCallFindsTheOneGatewayAmongManyThatNeverSpeak` and `test_a_call_finds_the_one_gateway_among_many_silent_ones`.
- **Cost.** One probe of each gateway after a timeout. It does not help behind a single address, or while the sound gateways fail their probes too.
