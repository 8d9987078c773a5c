# Sets of ids at any density

**Problem.** `IdSet` was one Roaring bitmap for each 2^32 ids. Import accepts any ids, and with hashes for ids each had a bitmap to itself: 200 bytes of
heap an id. A trial of 0.1.0 with three million such objects reclaimed nothing in 660 s. Even for ordinary ids, splitting a set by partition went run by run, which
is slow once the ids are old and scattered.

| option | why not, or why |
| --- | --- |
| `Roaring64Bitmap` | A trial made before this change measured 102 bytes of heap for a sparse id |
| Varint runs in memory, as on the wire | The smallest (0.15 to 7 bytes), but every change re-encodes, and each operation decodes 37M runs for a shuffled 50M. Not built |
| Roaring where dense, sorted arrays where sparse | Two mechanisms, and a rule for switching. Not built |
| **Sorted 64-bit words, in leaves of 256, with no masks where every word has one id** | Built |

Five million ids among twenty million (one million for 61-bit), best of three, on a machine with other work. Times are ns for each id, old → new.

| layout | heap bytes | add | contains | without | byPartition | decode | split and join |
| --- | --- | --- | --- | --- | --- | --- | --- |
| young | too small to measure | 17 → 29 | 16 → 33 | 0.9 → 0.5 | 0.4 → 1.8 | 0.2 → 1.1 | 0.6 → 3.7 |
| aged | 0.6 → 1.3 | 69 → 115 | 28 → 115 | 1.5 → 3.1 | 10.4 → 2.6 | 6.0 → 6.3 | 25.8 → 8.1 |
| shuffled | 0.6 → 1.4 | 172 → 169 | 54 → 103 | 1.2 → 3.1 | 29.9 → 2.9 | 14.2 → 18.8 | 32.0 → 7.2 |
| 61-bit | 200 → 9.9 | 1,989 → 482 | 2,711 → 560 | 681 → 67 | 1,218 → 131 | 127 → 40 | 2,619 → 330 |

It is a trade. Roaring is smaller on dense ids, and two to four times as fast for one id at a time. Words win on what a spread search does most, which is splitting and joining scattered sets, and they
have no cliff. Walks that test single ids use `IdBits`, a hash table of the same words, so converting between the two is now a copy.

A guess that the word lies at its distance from the leaf's first, with a branch-free search among leaves, took shuffled `contains` from 201 to 103 ns. It did nothing for the other layouts, so what remains is
probably cache misses: leaf, ids and masks are three objects.

The form on the wire and on disk did not change then. It later gained [bitmaps](reclaimed-ids-as-runs.md#time-to-space).
