# A short cut-over

`--finish` loaded every object from both databases while the site was down, which a tester put at 48 minutes for ten million objects. That check exists because [the rounds once checked themselves](bugs/migration-checked-itself.md): a damaged record made the iterator skip others, in the copy and in its verification alike.

So the obvious shortcut is wrong. Comparing early, and at the end only what the iterator reports since, trusts the iterator again for the newest data.

Now every run makes the whole comparison or brings it up to date, and each side says by other means what has changed since:

| what could change | how it is noticed | cost at the end |
| --- | --- | --- |
| An object in a `Data.fs` | The index that `load` uses is compared with a saved copy, in buckets of 65,536 oids | 8 bytes an object, compared as memory |
| An object in RelStorage | The oids and serials in the table of current objects are compared with a saved copy, since [newer rows alone miss a restore](bugs/short-cut-over-missed-older-states.md) | One scan of that table |
| A blob's file, as when a copy of the folder was still under way | Its inode, size and time of change | An `open` and a `stat` for each blob |
| A copy in the cluster, whoever wrote it | The change feed | By the changes |

Whatever those name is loaded and compared as before, with any object that it refers to and the old database lacks. The test blinds the iterator altogether, and the copy still comes out equal.
After a pack, past the window, after a stranger's write to a blob's piece, or with a failed object in the way, the old whole comparison runs, and says why.

On [a Plone site of 420,000 objects](one-process.md#a-plone-site-in-and-out), the whole comparison took 109 s, and `--finish` ended after 19 s. No larger database was tried.
The first version compared every referent of a changed object too, which for the catalog's nodes was 17 times the changes. It also put a page of the feed and two buckets of the index into sets, and so failed the test of its memory by 25 MiB.

## What is left

- ZEO's protocol has no second account of its changes: its queue of invalidations holds 100 transactions. So through ZEO the end still compares everything, and the manual says to read the server's `Data.fs`.
- Bytes that rot in place after they were compared are not read again. In the old database that is harmless, since the copy has the sound ones. In the cluster it is the same risk as on any later day.
- An early run now holds a `Data.fs` index in memory, which only the last one did.
