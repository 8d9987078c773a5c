# A window could end in an outage that was not yet noticed

**Found by** a model, from the cost of [an earlier fix](window-ran-in-an-outage.md).

**How it showed.** The leader notices within 3.5 s that no re-link could commit. That time counted toward every window, at every outage: five short ones took a
20 s window before it had had 20 s of use. No orphan went before its window had passed in true time.

**First fix, replaced.** When the clock stopped, `Timekeeper` took back the last 3.5 s. A window that had ended in them was over, since the floor never goes back.
An independent tester (a model) all but stopped the clock with a gateway that stalled for 2.6 s in every 5.2 s, so at most half was taken back.

**Fix.** A gateway's try reads the log's clock, asks a store of every partition, and hands the reading back. The time since the newest such reading is in doubt, and ends no window.
An outage takes back exactly that time. Each tick says how much it is, so a new leader takes it back too. Silence now keeps objects, where it used to need noticing.

**Tried first:** one try a second. The floor then moved in steps of a second, and five stories that time an orphan's end failed. Now the leader asks for the next try when the next commit's window ends.

**Costs.** Every window ends a tick or two later. Under load the gateways make up to 500 small calls a second between them, so from 500 partitions times gateways on, a window ends up to 1.2 s later.
Gateways that are never up for two tries in a row end no window; the status says so.

**What no probe can see.** An outage that is over before a try gives up counts, like a slow commit. And to every node, a database whose clients are all cut off is the same as one whose clients are idle or stopped.
The idle one must reclaim within ten minutes of the window's end, so the other does too. A probe from outside would need a client that must always run, and would show only its own path.
An operator who knows of such a cut can take a hold.

**Tests.** `ShortOutageStoriesTest`.
