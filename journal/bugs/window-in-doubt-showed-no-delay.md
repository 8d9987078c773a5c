# A window that only doubt kept open showed no delay

- **Found by** an independent tester (a model): near a fault, the reclaim lag was over 2 s too low in 21 of 1,036 statuses. That record is lost, so it is not proven that this was its cause.
  Of three later records, two had no such status in 1,809, and one had 14 in 646. There the checker was wrong: the window had just been lengthened by 3.5 s, which [comes off the lag](longer-window-reset-the-lag.md), and the checker never puts a due time off. The lost record may have been the same.
- **How it showed.** In a story, the gateways lose the stores just before a window ends. For over 2 s the orphan was past its window, and the status showed no lag, no delay and a running clock.
  The tester's checker dates an orphan by the first status that implies it is due, so it would then blame the lag for the rest of the outage.
- **Cause.** A window ends only once a gateway has reached the stores after it. `windowDelayMs` counted that time only when the outage had been noticed.
- **Fix.** It also counts the time by which doubt has kept the oldest window open. No state or record changes.
- **Options.** Adding it to the reclaim lag would report due work that is not due.
- **Test.** `LostTimeStoriesTest.aWindowIsLateAlsoBeforeTheOutageHasBeenNoticed`, which fails without the fix.
- **Cost.** A healthy cluster can show a small delay, for the gateway's next try.
- **Wrong guess.** That it shared [the cause of the simulator's hidden lag](lost-history-hid-the-lag.md). That needs a ledger that goes back, which the checker's faults never cause.
