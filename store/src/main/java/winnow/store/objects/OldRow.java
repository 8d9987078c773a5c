package winnow.store.objects;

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
 */
public final class OldRow {
  /**
   * {@code refs} turns the references of the version that replaced this one into its own. Its
   * {@link DroppedLinks} follow, unless an earlier release wrote the row.
   */
  record Whole(long version, Body body, Write.Splice refs) {}

  /** The fields with which a {@link Whole} begins. */
  record Start(long version, Body body, int head) {}

  private static final Codec<Whole> WHOLE = Codec.of(Whole.class);
  private static final Codec<Start> START = Codec.of(Start.class);
  private static final Codec<DroppedLinks> DROPPED = Codec.of(DroppedLinks.class);

  private final long id;
  private final long replacedAt;
  private final byte[] bytes;
  private final Start start;
  private final int middleAt;

  /** The row that the scan is on. */
  OldRow(KeyValueReader.Scan scan) {
    byte[] key = scan.key();
    id = Keys.number(key, 0);
    replacedAt = Keys.number(key, 1);
    bytes = scan.value();
    Decoder in = new Decoder(bytes);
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

  static byte[] encode(Header header, Write.Splice refs, DroppedLinks dropped) {
    Encoder out = new Encoder();
    WHOLE.write(out, new Whole(header.version(), header.body(), refs));
    DROPPED.write(out, dropped);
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

  /** It cannot give references. */
  public Header header() {
    return new Header(id, start.version(), start.body(), null);
  }

  /** The size of the body and the splice, as the limits count it. */
  public long decodedBytes() {
    return (long) Long.BYTES * middleLength() + start.body().size();
  }

  public Write.Splice splice() {
    return WHOLE.read(new Decoder(bytes)).refs();
  }

  /** What the commit that replaced it dropped. With the splice, it needs no other version. */
  public DroppedLinks dropped() {
    Decoder in = atMiddle();
    in.skipNumbers();
    in.signed();
    return in.remaining() == 0 ? DroppedLinks.UNKNOWN : DROPPED.read(in);
  }

  int rowBytes() {
    return bytes.length;
  }

  int head() {
    return start.head();
  }

  public int middleLength() {
    return atMiddle().count();
  }

  /** How many references the version has. */
  int refCount() {
    Decoder in = atMiddle();
    in.skipNumbers();
    return head() + middleLength() + (int) in.signed();
  }

  private Decoder atMiddle() {
    Decoder in = new Decoder(bytes);
    in.skip(middleAt);
    return in;
  }
}
