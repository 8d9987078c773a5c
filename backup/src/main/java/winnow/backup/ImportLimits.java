package winnow.backup;

import java.util.Optional;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.store.BulkCalls;

/** What may be imported, from a file or by a program. Each rule gives its objection, if any. */
final class ImportLimits {
  // A database goes on above the ids and the TID that it was given. So the limit for its exports
  // lies far above that for anything that can be made by hand.
  static final long PLAIN = 4L << 60;
  static final long WITHOUT_DIGEST = 5L << 60;
  static final long EXPORT = 6L << 60;

  private ImportLimits() {}

  static Optional<String> toId(long id, long limit) {
    return id >= 0 && id < limit
        ? Optional.empty()
        : Optional.of(
            "id %s is out of range: imported ids are below %d"
                .formatted(Long.toUnsignedString(id), limit));
  }

  /** Edits can grow an object past what one commit holds, so an export's limits count apart. */
  static Optional<String> toExportedSize(BulkCalls.Item item) {
    return item.refs().length <= Api.MAX_REFS && item.body().length <= Api.MAX_COMMIT_BYTES
        ? Optional.empty()
        : toSize(item);
  }

  static Optional<String> toSize(BulkCalls.Item item) {
    return item.refs().length <= Api.MAX_REFS
            && Write.bytes(item.refs(), item.body().length) <= Api.MAX_COMMIT_BYTES
        ? Optional.empty()
        : Optional.of(
            "object %d is too large: the limits are %d references, and %d bytes counting 8 for a reference"
                .formatted(item.id(), Api.MAX_REFS, Api.MAX_COMMIT_BYTES));
  }
}
