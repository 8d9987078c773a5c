# A store that returns erases before it has caught up

## The problem

A store that caught up in place erased nothing until it was whole, and its partitions took turns. After a day away that is about two hours, and the promise is ten minutes.
It also kept all that died during those hours. Release 0.2.0 waited longer, for a whole new copy, and its manual listed that wait.

Two wishes conflict. The old copy is a snapshot that `salvage` may need, and some of that snapshot's bodies are the very ones that must go. No design keeps both.

## Options

Only the last was built.

| option | outcome |
| --- | --- |
| Zero the dead bodies in the closed copy, before its turn | It misses what dies while the partition waits, unless peers pass over their headers every few minutes |
| Erase only the reclaimed objects, which step 1 already names | It needs no pass, but the promise covers expired versions too |
| Free as usual, and give up the earlier rows | If the peers then go, the copy is no snapshot, and `salvage` loses the whole partition |
| **Every partition follows the log at once, and cleans without moving** | The cleaner already does that on a full disk. The earlier maps still find every living body, and an erased one fails its checksum |

It begins only when two checked copies serve. That is the rule under which a moved partition is deleted altogether. It also waits four minutes from the departure and 30 s from the return,
so a reboot costs no second pass, and leaves the old snapshot whole.

## What needed care

- **Which versions have expired.** The copy cannot know that a header is outdated until a peer says so, and the fetch says so only with the new body. A pass without bodies now lists the written ids.
  Their headers are put aside, the peer lists those that are still wanted, and the rest are freed.
- **No plans meanwhile.** A plan would find an outdated header's address, and later tell the purge that the object's body is gone.
- **Going back.** The earlier rows then name erased bodies, and perhaps a deleted file. The next catching up frees them again. A missing file starts a check of all bodies, which is wasted but harmless.

## What it gave

In the simulator, with four partitions and slow peers, all 200 dead bodies were still in the files 20 s after the return. Now none is, and no partition has caught up by then.
A salvage of that disk alone reads every object, and loses exactly the replaced and the reclaimed bodies. The pass over the headers was not timed on a large store.
