package winnow.platform;

/** RocksDB and Zstandard unpack their native code into the temporary folder, and run it there. */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** What an operator needs to know when one does not load. */
  public static String advice(UnsatisfiedLinkError failure) {
    return ("a library could not be run from the temporary folder %s. If that is mounted noexec,"
            + " name another with JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=FOLDER. The cause: %s")
        .formatted(System.getProperty("java.io.tmpdir"), failure.getMessage());
  }
}
