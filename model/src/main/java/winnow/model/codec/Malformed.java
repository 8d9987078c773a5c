package winnow.model.codec;

/** Bytes that are not a valid encoding of the type that was asked for. */
public final class Malformed extends RuntimeException {
  public Malformed(String message) {
    super(message);
  }
}
