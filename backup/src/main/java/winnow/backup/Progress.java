package winnow.backup;

/** Hears often how far a long transfer is, on any thread. */
public interface Progress {
  /** {@code total} is 0 if it is not known; otherwise both count bytes. */
  void at(String stage, long done, long total);
}
