package winnow.server.backup;

import winnow.database.store.BulkCalls;
import winnow.model.codec.Tag;

/** One record of an import or export file. A change here changes the binary format. */
sealed interface Part {
  /** Comes first in an export, and makes its import a restore. */
  @Tag(0)
  record Start(long tid, long nextId) implements Part {}

  @Tag(1)
  record Stored(BulkCalls.Item item) implements Part {}

  /** Consecutive ids that were reclaimed. */
  @Tag(2)
  record Gone(long first, long count) implements Part {}

  /** Comes last in an export, so that one which was cut short is noticed. */
  @Tag(3)
  record End(long objects) implements Part {}
}
