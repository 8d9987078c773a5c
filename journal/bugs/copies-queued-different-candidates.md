# Copies could queue different candidates

- **Found by** one random seed in 1,500, whose oracle saw a cursor pass an orphan that no sweep had taken.
- **Cause.** A sweep's line for an object that the judge is about to unmark queued it only if it had no support. The oracle knows no supports, and queued none. A tick moves only so many entries, so it took the orphan for due a tick early. In that seed nothing leaked.
- **Why it still matters, by reading.** After a build, copies may know different supports too. A copy with fewer entries would move a candidate a tick before the leading copy, and the leader's cursor would remove it there. If the leader then died, the orphan would stay until an audit.
- **Fix.** Every copy queues the object, whatever its support, and so does the oracle.
- **Test.** Only the oracle. No story makes two copies differ in this way.
