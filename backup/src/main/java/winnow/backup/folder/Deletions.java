package winnow.backup.folder;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import winnow.backup.storage.BadFile;

/**
 * Deletes what a backup no longer needs. A file that cannot be deleted, as under a lock, costs only
 * its own room, and the caller tries again in its next round. Thread-safe.
 */
final class Deletions {
  private final Consumer<String> notes;

  /** By the folder that was to be cleared. */
  private final Map<String, BadFile> failures = new ConcurrentHashMap<>();

  Deletions(Consumer<String> notes) {
    this.notes = notes;
  }

  /** A failure is noted once, until the folder has been cleared. */
  void attempt(String folder, Runnable deletion) {
    try {
      deletion.run();
      failures.remove(folder);
    } catch (BadFile e) {
      if (failures.put(folder, e) == null) {
        notes.accept(e.getMessage() + ". It has expired, and stays until it can be deleted.");
      }
    }
  }

  Optional<BadFile> anyFailure() {
    return failures.values().stream().findAny();
  }
}
