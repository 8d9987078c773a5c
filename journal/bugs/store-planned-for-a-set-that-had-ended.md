# A restarted store moved bodies for a set that had been given up

- **Found by** `PlanStoriesTest.aCrashJustAfterAnEarlyMoveLeavesNoBytesBehind`, after unrelated changes had shifted its timing.
- **How it showed.** The store's files were two pages larger than before the detach, although the set had been linked again while the store was down.
- **Cause.** We took it for a leak, but it was a whole, needless move. A store began to plan for the sets in its saved state at once, and raced the log that said that this one had ended.
- **Fix.** A copy plans for a set that is still open only once it has reached the log's end.
- **Cost.** After a long absence, an open set's bodies are separated later.
- **Test.** The same story, unchanged.
