# Under many moves and deletes, short detaches can be named as a detached set in use (open)

- **Found by** an independent tester (a model), in the fix for [sets that moves keep in use](set-in-use-was-never-named.md).
- **How it shows.** Under several moves and deletes a second in a tree of 200, objects that were never detached for over 2.9 s were named as in use for two windows of 5 s, and `promiseKept` was false. Nothing is deleted or kept wrongly.
- **Cause, by reading.** `SetsInUse.overlap` joins sightings that share an object, and the age starts again only if the very same id is cut in both. So short deletions of overlapping folders inherit each other's age.
- **Why the fix stays.** Before it, live work that was filed into a detached folder was never named, which is worse.
- **Test.** None yet. It has been seen only under a random load.
