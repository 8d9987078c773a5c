package winnow.store.objects;

import java.util.List;
import java.util.Optional;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.log.DroppedLinks;
import winnow.model.log.Write;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;

/**
 * The row of a replaced version. Its references may take megabytes, and are decoded only when they
 * are asked for.
 *
 * <p>The row is a {@link Whole}. From cluster version 5 on, an imported version's row begins with
 * its original version before that, negated, so that it cannot pass for a version. From version 6
 * on, a 0 comes first of all if the commit that replaced it dropped no reference.
 */
public final class OldRow {
  /**
   * {@code refs} turns the references of the version that replaced this one into its own. Its
   * {@link DroppedLinks} follow, unless an earlier release wrote the row. If a {@link Sharing}
   * follows those, the splice's middle has the version's own references, and its tail only counts
   * the others.
   */
  record Whole(long version, Body body, Write.Splice refs) {}

  /** The fields with which a {@link Whole} begins. */
  record Start(long version, Body body, int head) {}

  /** The rest of an {@link OldList}. */
  record Sharing(List<OldList.Shared> shared, List<OldList.Change> edit) {}

  private static final Codec<Sharing> SHARING = Codec.of(Sharing.class);
  private static final Codec<Whole> WHOLE = Codec.of(Whole.class);
  private static final Codec<Start> START = Codec.of(Start.class);
  private static final Codec<DroppedLinks> DROPPED = Codec.of(DroppedLinks.class);

  private final long id;
  private final long replacedAt;
  private final byte[] bytes;
  private final boolean isPlain;
  private final long originalVersion;
  private final int wholeAt;
  private final Start start;
  private final int middleAt;

  /** The row that the scan is on. */
  OldRow(KeyValueReader.Scan scan) {
    byte[] key = scan.key();
    id = Keys.number(key, 0);
    replacedAt = Keys.number(key, 1);
    bytes = scan.value();
    Decoder first = new Decoder(bytes);
    isPlain = bytes[0] == 0;
    int markBytes = isPlain ? 1 : 0;
    first.skip(markBytes);
    originalVersion = Math.max(0, -first.number());
    wholeAt = originalVersion == 0 ? markBytes : bytes.length - first.remaining();
    Decoder in = at(wholeAt);
    start = START.read(in);
    middleAt = bytes.length - in.remaining();
  }

  static byte[] key(long id, long replacedAt) {
    return Keys.of(Kinds.OLD_VERSIONS, id, replacedAt);
  }

  /** An object's rows, from the first that was replaced at this TID or later. */
  static KeyValueReader.Scan scan(KeyValueReader rows, long id, long replacedFrom) {
    return rows.scan(key(id, replacedFrom), key(id, Long.MAX_VALUE));
  }

  static byte[] encode(Header header, OldList refs, boolean isPlain) {
    Encoder out = new Encoder();
    if (isPlain) {
      out.number(0);
    }
    if (header.originalVersion() != 0) {
      out.number(-header.originalVersion());
    }
    int shared = 0;
    for (OldList.Shared run : refs.shared()) {
      shared += run.length();
    }
    WHOLE.write(
        out, new Whole(header.version(), header.body(), new Write.Splice(0, refs.own(), shared)));
    DROPPED.write(out, refs.dropped());
    if (shared > 0 || !refs.edit().isEmpty()) {
      SHARING.write(out, new Sharing(refs.shared(), refs.edit()));
    }
    return out.toArray();
  }

  public byte[] key() {
    return key(id, replacedAt);
  }

  public byte[] nextKey() {
    return key(id, replacedAt + 1);
  }

  public long replacedAt() {
    return replacedAt;
  }

  /** Whether the commit that replaced it is known to have dropped no reference. */
  public boolean isPlain() {
    return isPlain;
  }

  /** It cannot give references. */
  public Header header() {
    return new Header(id, start.version(), originalVersion, start.body(), null);
  }

  /** The size of the body and the list. */
  public long decodedBytes() {
    return listBytes() + start.body().size();
  }

  /** Its own references as the limits count them, or the row's size if that is more. */
  public long listBytes() {
    return Math.max((long) Long.BYTES * middleLength(), bytes.length - middleAt);
  }

  public OldList list() {
    Decoder in = at(wholeAt);
    Write.Splice splice = WHOLE.read(in).refs();
    DroppedLinks dropped = in.remaining() == 0 ? DroppedLinks.UNKNOWN : DROPPED.read(in);
    if (in.remaining() == 0) {
      return OldList.of(splice, dropped);
    }
    Sharing rest = SHARING.read(in);
    return new OldList(splice.middle(), rest.shared(), dropped, rest.edit());
  }

  /** What the edit did that replaced it, if that was a small one. */
  public Optional<OldList.Change> edit() {
    Decoder in = atMiddle();
    in.skipNumbers();
    in.signed();
    if (in.remaining() > 0) {
      var _ = DROPPED.read(in);
    }
    return in.remaining() == 0 ? Optional.empty() : SHARING.read(in).edit().stream().findAny();
  }

  int rowBytes() {
    return bytes.length;
  }

  public int middleLength() {
    return atMiddle().count();
  }

  /** How many references the version has. */
  int refCount() {
    Decoder in = atMiddle();
    in.skipNumbers();
    return start.head() + middleLength() + (int) in.signed();
  }

  private Decoder atMiddle() {
    return at(middleAt);
  }

  private Decoder at(int offset) {
    Decoder in = new Decoder(bytes);
    in.skip(offset);
    return in;
  }
}
