# A wide edit was decoded for every row

**Found by** an independent tester (a model), before the release. A folder of 1,000 documents was dropped, then a list gained many references, and then the documents were written again.
Judging the drop allocated 75 MB if the list gained 100,000 references, and 1,328 MB if it gained 140,000.

**Cause.** A commit that fills [an epoch](../epochs-and-entries.md) stays in its pages, where each read looks its object up. `Dates` kept the last page, but reused it only from its first id on.
An id that lay between two pages fetched and decoded the later one every time, and a wide edit's page is as large as the edit.

**Fix.** The kept page also stands for the gap before it, from the lowest id that has led to it.

**Test.** `BacklogBoundsTest.anEditThatFillsAnEpochIsNotDecodedForEveryRow` allocated 124 MB, where half the edit took 16 MB.
