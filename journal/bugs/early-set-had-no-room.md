# A large set was refused inside its window, for the size of a store's heap

- **Found by** [the run with two billion objects](../two-billion-objects.md#why-the-burst-failed). A condemnation ended after 37 of 50 million objects, and the next became whole only after the window. Nothing was logged.
- **Likely cause.** Sets that are not yet due may take an eighth of a heap. The gate took the smallest heap of all nodes but the gateways, though only ledger members hold a whole set.
  A store there had 906 MiB, which allows 119 MB. By arithmetic, 50 million ids in short runs among two billion take 127 MB. That would end it after about 47 million, so some node's heap was smaller, or the set larger, or the cause another.
- **Fix.** The bound is the members' heap, and for other nodes their share of the partitions. A condemnation that is given up after 50,000 objects logs a warning with the cause.
- **Wrong guess.** We first suspected a failed call or a change of the lead. [The second could lose a condemnation too](all-copies-behind.md).
- **Test.** `LongCondemnationStoriesTest`. The warning has none.
