package winnow.model.codec;

/**
 * The schema version in which this process writes the log and its versioned rows. A node keeps it
 * at the cluster's version. Elsewhere, as in the simulator, it is the newest.
 */
public final class StoredSchema {
  private static volatile int schema = Codec.SCHEMA;

  private StoredSchema() {}

  public static int get() {
    return schema;
  }

  public static void set(int clusterVersion) {
    schema = clusterVersion;
  }
}
