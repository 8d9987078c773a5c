# An order with no ticket took away the guard against emptying the database

- **Found by** a model that read the code, and shown by an independent tester (a model).
- **How it showed.** A late copy of an order for a limit of 400 million replaced the default. A commit then detached all 1.1 million objects, and they went unasked.
- **Cause.** `SweepLimit.lowers` took any number up to 500 million for lower than the default. In a small database the default allows only a million.
- **Fix.** An order needs a ticket unless its limit is at least as strict in a database of any size. Comparing the two at the present size was rejected, since the database may shrink.
- **What it costs.** A program that replaces the default with a number over a million must send a ticket. The clients and the commands always do.
- **Test.** `SweepLimitTest.aLimitLowersAnotherOnlyIfItIsAsStrictInEveryDatabase`. Its earlier form asserted the mistake.
