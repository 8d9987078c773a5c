package winnow.database.store.objects;

import org.jspecify.annotations.Nullable;
import winnow.database.store.Kinds;
import winnow.model.codec.Codec;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * One version of an object, without the bytes of its body.
 *
 * @param inlineRefs null if they are in a row of their own
 */
public record Header(long id, long version, Body body, long @Nullable [] inlineRefs) {
  private static final Codec<long[]> REFS = Codec.of(long[].class);

  static byte[] wideKey(long id) {
    return Keys.of(Kinds.WIDE_REFS, id);
  }

  public static byte[] wideRow(long[] refs) {
    return REFS.encode(refs);
  }

  /** The references, from the same rows that the header came from. */
  public long[] refs(KeyValueReader rows) {
    if (inlineRefs != null) {
      return inlineRefs;
    }
    byte[] row = rows.get(wideKey(id));
    if (row == null) {
      throw new Damaged("the references of object " + id + " are missing");
    }
    return REFS.decode(row);
  }
}
