package winnow.backup.folder;

/** Writes a file that counts only once it is whole. */
public interface PieceWriter extends AutoCloseable {
  /** From any thread. */
  void add(Piece piece);

  /** Once nothing is being added: makes it all durable. */
  void publish();

  @Override
  default void close() {}
}
