package winnow.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.runtime.KeyValueReader;
import winnow.runtime.RowPage;

/**
 * The form in which a state's rows go to another copy. Copies may store the same content in
 * different rows, and in this form they can still tell that it is the same. Both methods block.
 */
public interface RowForm {
  RowForm AS_STORED = new RowForm() {};

  /** What to send for these consecutive rows of the table. */
  default List<RowPage.Row> toSend(KeyValueReader table, List<RowPage.Row> stored) {
    return stored;
  }

  /**
   * What a peer with this table's content would send under a key, if the key before it that the
   * peer sends is {@code previous}. It is only a guess, which a digest must confirm.
   */
  default byte @Nullable [] guess(KeyValueReader table, byte[] previous, byte[] key) {
    return table.get(key);
  }
}
