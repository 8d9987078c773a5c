# A live referent ended sifting

A change to the heartbeats made one history of `SlowShapesTest.theNewerPartOfARandomHistory` take 14.4 s of virtual time, against 3.6 s before and a bound of 9.
The code before that change took as long on four other seeds of the world, so the test had passed by luck.

A sift that found only living objects ruled out all further sifts, and the other referents then climbed the kept history a link at a time.

| tried | time |
| --- | --- |
| Sift again after one that kept few objects | 16 s, since each sift climbed the same history |
| **That, and a sift stops at what is already known to be anchored** | 3.6 s, on three seeds |
