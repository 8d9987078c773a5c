package winnow.runtime;

import java.util.function.IntConsumer;
import winnow.model.codec.Codec;

/**
 * What this process knows of the cluster's version, which is the schema that it may write.
 * Thread-safe.
 *
 * <p>The log sets the version, and it never falls. A process learns of a rise from the topology, or
 * from any message of its own database that is written in the newer schema. It takes the rise
 * before it acts on that message, so it can store and pass on all that it has been told.
 */
public final class ClusterVersion {
  /** Why this program does not work beside a cluster below {@link Codec#PREVIOUS_SCHEMA}. */
  public static final String CLUSTER_TOO_OLD =
      "the cluster is older than a finalized 0.5.0, and cannot work with this program. Run 'winnow upgrade --finalize' with 0.5.0 first, or stop every node and then start all of them on this program";

  /** The cluster has been finalized at a version that this program does not know. */
  public static final class ProgramTooOld extends RuntimeException {
    public ProgramTooOld(int version) {
      super(
          ("this program is too old: the cluster has version %d, and the program knows versions up"
                  + " to %d. An upgrade that was finalized cannot be undone, so run the newer program")
              .formatted(version, Codec.SCHEMA));
    }
  }

  private volatile int current = Codec.PREVIOUS_SCHEMA;
  private IntConsumer keeper = _ -> {};

  public int current() {
    return current;
  }

  /** Starts from a version that was saved. {@code save} gets each later one before it is used. */
  public synchronized void resume(int saved, IntConsumer save) {
    current = saved;
    keeper = save;
  }

  /** The cluster has at least this version. Blocks if that is news. */
  public void learn(int version) {
    if (version > current) {
      raise(version);
    }
  }

  private synchronized void raise(int version) {
    if (version > Codec.SCHEMA) {
      throw new ProgramTooOld(version);
    }
    if (version > current) {
      keeper.accept(version);
      current = version;
    }
  }
}
