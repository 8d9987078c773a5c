package winnow.store.objects;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;

/**
 * One version of an object, without the bytes of its body.
 *
 * @param originalVersion for an imported version, the TID that wrote it in another database.
 *     Otherwise 0
 * @param inlineRefs null if they are in rows of their own
 * @param edited whether {@link EditRows} follow the newest version's row of references
 * @param replaced for an old version whose references are not inline, where to find them
 */
public record Header(
    long id,
    long version,
    long originalVersion,
    Body body,
    long @Nullable [] inlineRefs,
    boolean edited,
    @Nullable Replaced replaced) {
  /** The TID that replaced a version, the object's newest header, and where the others are. */
  public record Replaced(long at, Header newest, KeyValueReader versions) {}

  private static final Codec<long[]> REFS = Codec.of(long[].class);

  public Header(long id, long version, Body body, long @Nullable [] inlineRefs) {
    this(id, version, 0, body, inlineRefs);
  }

  public Header(
      long id, long version, long originalVersion, Body body, long @Nullable [] inlineRefs) {
    this(id, version, originalVersion, body, inlineRefs, false, null);
  }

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
    if (edited) {
      return EditRows.read(rows, id).applyTo(REFS.decode(readWideRow(rows)));
    }
    return replaced == null ? REFS.decode(readWideRow(rows)) : OldRefs.read(rows, replaced);
  }

  /** Where some ids are among a newest version's references, which are not inline. */
  ListIndex excerpt(KeyValueReader rows, LongSet wanted) {
    List<OldList.Change> edits = edited ? EditRows.read(rows, id).changes() : List.of();
    return ListExcerpt.read(readWideRow(rows), OldList.Net.of(edits), wanted);
  }

  /** How many there are, without decoding them. */
  public int refCount(KeyValueReader rows) {
    if (inlineRefs != null) {
      return inlineRefs.length;
    }
    if (edited) {
      return EditRows.width(rows, id);
    }
    return replaced == null ? new Decoder(readWideRow(rows)).count() : OldRefs.count(replaced);
  }

  /** Reads the rows that hold a newest version's references, or an old one's first. */
  public void touchRefs(KeyValueReader rows) {
    refCount(rows);
    if (edited) {
      readWideRow(rows);
    }
  }

  /** The object's size as the limits count it. */
  public long bytes(KeyValueReader rows) {
    return (long) Long.BYTES * refCount(rows) + body.size();
  }

  /** A header that holds its references, and so outlasts a wait. */
  public Header withRefs(KeyValueReader rows) {
    return new Header(id, version, originalVersion, body, refs(rows));
  }

  private byte[] readWideRow(KeyValueReader rows) {
    byte[] row = rows.get(wideKey(id));
    if (row == null) {
      throw new Damaged("the references of object " + id + " are missing");
    }
    return row;
  }
}
