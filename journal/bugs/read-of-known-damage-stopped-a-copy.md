# Each read of a damaged row stopped its copy again

- **Found by** reading the code.
- **How it showed.** With no sound peer, a damaged copy goes on serving. Each read of its bad row stopped it for three seconds, so a client that kept asking kept all other objects from being read.
- **Cause.** Any `Damaged` ends a copy. Only the stream of objects made an exception for damage that was known, and it read references outside that exception.
- **Fix.** `KnownDamage` is that exception, for reads and the stream alike. The request is refused, and goes to another copy. In a damaged copy the stream reads references while it can still leave them out.
- **Not chosen.** Catching it for every request. Some handlers change state, and must not be left half done.
- **Cost.** A damaged copy does not read ahead, and its stream decodes references twice.
- **Limit.** A commit that names the row still stops the copy, and so does a read of an edited or old list whose base row is the damaged one.
- **Test.** `TableDamageStoriesTest.aReadOfARowThatIsKnownToBeDamagedStopsNoCopy` failed before. The change to the stream has no test of its own.
