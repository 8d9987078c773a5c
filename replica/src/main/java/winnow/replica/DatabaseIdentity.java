package winnow.replica;

import java.util.stream.Stream;
import winnow.model.Topology;
import winnow.runtime.Disk;

/**
 * Ties a node to one database.
 *
 * <p>A ledger whose folders are all empty cannot tell that from its first start, and founds a new
 * database. A node that obeyed it would answer from an empty partition, and delete its own as
 * outdated. So a node's requests name its database, and the nodes of another refuse them.
 */
public final class DatabaseIdentity {
  private static final String FOLDER = "founded";
  private static final String PARTITIONS = "partition-count";
  private static final String DECLARED = "bodies-hold-ids";

  private DatabaseIdentity() {}

  /** Blocks. Marks a new disk as this database's, and throws if the disk is another's. */
  static void claim(Disk disk, Topology topology) {
    founded(disk).forEach(founded -> require(founded, topology));
    disk.openFile(FOLDER + "/" + topology.founded()).close();
    disk.openFile(PARTITIONS + "/" + topology.partitions()).close();
  }

  /** Blocks. Otherwise the declaration would be lost with the ledger. False if it has no space. */
  static boolean noteBodiesHoldIds(Disk disk) {
    return disk.tryCreate(DECLARED + "/true");
  }

  /** Blocks. Whether the disk says that its database has declared that bodies hold ids. */
  public static boolean bodiesHoldIds(Disk disk) {
    return !disk.list(DECLARED).isEmpty();
  }

  /** Blocks. How many partitions the disk's database has, if the disk says. */
  public static Stream<Integer> partitions(Disk disk) {
    return disk.list(PARTITIONS).stream().map(Integer::valueOf);
  }

  /** Blocks. The TID at which the disk's database was founded, unless the disk is new. */
  public static Stream<Long> founded(Disk disk) {
    return disk.list(FOLDER).stream().map(Long::valueOf);
  }

  static void require(long founded, Topology topology) {
    if (founded != topology.founded()) {
      throw new IllegalStateException(
          ("this node belongs to the database founded at TID %d, and the ledger has one founded at"
                  + " %d. If the ledger's members were started with empty folders, put"
                  + " their own folders back. Keep this node's folder")
              .formatted(founded, topology.founded()));
    }
  }
}
