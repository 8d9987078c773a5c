package winnow.model.codec;

/**
 * The binary form of a type, derived from its declaration, for messages and for the disk.
 *
 * <p>A record is its components in order, so changing a stored record changes the disk format. A
 * component may be a long, int, boolean, String, byte[], int[], long[], IdSet, enum, record, sealed
 * interface of {@link Tag tagged} records, or a List of any of these. Nothing may be null, and no
 * type may contain itself.
 */
public interface Codec<T> {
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

  default T decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    T value = read(in);
    if (in.remaining() != 0) {
      throw new Malformed(in.remaining() + " bytes are left over");
    }
    return value;
  }
}
