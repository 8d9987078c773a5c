# A fast clock on the leader shortened every window

- **Found by** reading. The guarantees listed it as a failure that is not survived.
- **How it showed.** The simulator gained clocks that run at another speed. With the leader's at 1.1, 2 or 4 times true time, an orphan went before its window of 60 s had passed.
- **Cause.** The window's clock was the leader's monotonic clock alone.
- **Fix.** Once a second the leader reads the other members' clocks (`MemberClocks`). What it has gained on the median member is taken off the next ticks. If a member is silent, the slower of the two in the middle counts.
  A reading lies between its call and its answer, so it bounds the offset between two clocks. Only a rise above the lowest upper bound counts, and healthy clocks lose nothing however slow the network is.
- **Tests.** `FastClockStoriesTest`. Its four stories of a fast leader failed before. The fifth shows that one slow follower lengthens nothing.
- **Later.** The first fix [miscounted when answers were late or missing](median-clock-miscounted.md).
- **Cost.** One small call a second to each other member.
- **What is left.** A window can be short by what the leader gains in about a second, and in the first two seconds of each term. The oracle is off in these stories. [Holds and leases](fast-leader-ended-holds.md) were fixed later.

| option, none of them built | why not |
| --- | --- |
| Send each member's clock in its heartbeat | A message that only travels one way cannot tell a growing delay from a slow clock |
| Estimate a rate, and scale each tick | The estimate needs a long base, and a short one turns jitter into lost time |
| Compare with each member since the term began | A leader that was a little slow for a month could then be fast for minutes unnoticed |
| Compare with the wall clock | It jumps, and usually comes from the same oscillator |
| A fast leader steps down | The threshold is one more constant, and a smaller error would still count |
