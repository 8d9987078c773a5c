# A sweep overslept the end of a longer window

- **Found by** `LongerWindowStoriesTest`, when a change elsewhere moved its random numbers.
- **Cause.** The ledger refuses every due set until a lengthened window has ended. The sweep then tried again after 1.6 to 3.2 s, however little of the window was left.
- **Fix.** In the window's last seconds the sweep waits, and asks the ledger five times a second. Sleeping for the time that was left made it up to 0.7 s late, because the window's clock moves in steps.
- **Test.** `itGoesAsSoonAsTheLongerWindowEnds`. Five of its six seeds failed before.
