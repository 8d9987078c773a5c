# A catching up that was given up forgot that a file had been short

**Found by** an independent tester (a model). A store returned with its newest segment cut in half, logged that, and began to catch up in place. It was killed, and stayed away another minute.
The status was then `healthy`, while 100 of 200 sampled live bodies were zeros in that copy. Only a read of that copy, or the weekly scrub, would have found it.

**Cause.** The wish for a check of all bodies was only a row, and going back undid it. The files do not go back: the fetched bodies had made the segment long again, with a hole.
A plain crash between such a write and the next save forgot it in the same way, as did one after an unreadable page had been punched.

**Fix.** Before any write can hide damage, the store creates the empty file `unchecked` beside its segments (`DamageNote`). A copy that opens with it checks all its bodies, and removes it once that check's findings are saved.
0.3.0 passes over the file.

| option | verdict |
| --- | --- |
| Keep that one row when going back | Leaves the crash before the save |
| Check all bodies after every going back | The same, and reads a whole partition for nothing nearly every time |
| Save the rows before the write | The write is itself the first half of a save |

**Test.** `LongAbsenceStoriesTest.aCopyThatGoesBackStillRepairsTheFilesThatWereShort`, which had 368 of 400 bodies before the fix.
