package winnow.model.codec;

import java.util.Arrays;

/**
 * The binary form of a type, derived from its declaration, for messages and for the disk.
 *
 * <p>A record is its components in order. A stored record may only gain components, each marked
 * with {@link Since}, and must then be stored by {@link #encodeVersioned}. A component may be a
 * long, int, boolean, String, byte[], int[], long[], IdSet, enum, record, sealed interface of
 * {@link Tag tagged} records, or a List of any of these. Nothing may be null, and no type may
 * contain itself.
 */
public interface Codec<T> {
  /**
   * The newest schema version that this release knows. It reads every earlier one. The one that a
   * cluster writes is its cluster version.
   */
  int SCHEMA = 7;

  /**
   * The first cluster version. A process writes it until it learns the cluster's, and bytes that do
   * not name their schema are always in it.
   */
  int BASE_SCHEMA = 4;

  /** The last release's. A cluster runs at no lower version, and older data is only read. */
  int PREVIOUS_SCHEMA = 6;

  @SuppressWarnings("unchecked") // The codec was derived from this very class.
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) Codecs.of(type);
  }

  void write(Encoder out, T value);

  /** Throws {@link Malformed} on bytes that {@link #write} cannot have made. */
  T read(Decoder in);

  default byte[] encode(T value) {
    Encoder out = new Encoder();
    write(out, value);
    return out.toArray();
  }

  /** The {@link StoredSchema schema version} that may be stored now, and then the value. */
  default byte[] encodeVersioned(T value) {
    return encodeVersioned(value, StoredSchema.get());
  }

  /** Throws {@link NeedsNewerSchema} if that schema cannot hold all of the value. */
  default byte[] encodeVersioned(T value, int schema) {
    Encoder out = new Encoder().writeSchema(schema);
    write(out, value);
    return out.toArray();
  }

  /** For a file that names its schema once, and not in each value. */
  default byte[] encodeIn(int schema, T value) {
    Encoder out = new Encoder().writeSchema(schema);
    int start = out.size();
    write(out, value);
    return Arrays.copyOfRange(out.toArray(), start, out.size());
  }

  default T decodeIn(int schema, byte[] bytes) {
    return readAll(new Decoder(bytes, schema));
  }

  default T decode(byte[] bytes) {
    return readAll(new Decoder(bytes));
  }

  /** Reads what any release's {@link #encodeVersioned} wrote. Errors call it {@code what}. */
  default T decodeVersioned(byte[] bytes, String what) {
    return readAll(new Decoder(bytes).readSchema(what));
  }

  private T readAll(Decoder in) {
    T value = read(in);
    if (in.remaining() != 0) {
      throw new Malformed(in.remaining() + " bytes are left over");
    }
    return value;
  }
}
