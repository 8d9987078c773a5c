# A window can end in an outage that is not yet noticed (open)

**Found by** a model, from the cost of [an earlier fix](window-ran-in-an-outage.md).

**How it shows.** The leader notices within 3.5 s that no re-link could commit. That time counted toward every window, at every outage: five short ones took a
20 s window before it had had 20 s of use. No orphan goes before its window has passed in true time.

**Fixed.** When the clock stops, `Timekeeper` takes back the last 3.5 s that it counted. Every window that is still open then has its full length.
The cost is that windows end up to 3.5 s later after each outage. At first all that had been counted could be taken back, and an independent tester (a model) all but stopped the clock
with a gateway that stalled for 2.6 s in every 5.2 s. Now at most half is, so an outage that comes within 7 s of the last may be given back only in part.

**Still open.** A window that ends within those 3.5 s is over, since the floor never goes back. An outage that ends before it is noticed counts too.
The first could be cured only by holding every floor back until a later probe has answered. That would delay all reclaiming by over a second, always, against a target of 2 s. We did not try it.

**No fix is possible** for a cut between clients and gateways. To every node, a database whose clients are all cut off is the same as one whose clients are idle or stopped.
The idle one must reclaim within ten minutes of the window's end, so the other does too. A probe from outside would need a client that must always run, and would show only its own path.
An operator who knows of such a cut can take a hold.

**Tests.** `ShortOutageStoriesTest`. `aWindowDoesNotEndInTheFirstSecondsOfAnOutage` is expected to fail.
