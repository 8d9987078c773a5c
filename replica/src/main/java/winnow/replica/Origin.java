package winnow.replica;

import winnow.model.Topology;
import winnow.runtime.Disk;

/**
 * Ties a node to one database.
 *
 * <p>A ledger whose folders are all empty cannot tell that from its first start, and founds a new
 * database. A node that obeyed it would answer from an empty partition, and delete its own as
 * outdated. So it stops instead, with its data as it was.
 */
final class Origin {
  private static final String FOLDER = "founded";

  private Origin() {}

  /** Blocks. Marks a new disk as this database's, and throws if the disk is another's. */
  static void claim(Disk disk, Topology topology) {
    disk.list(FOLDER).forEach(name -> require(Long.parseLong(name), topology));
    disk.openFile(FOLDER + "/" + topology.founded()).close();
  }

  static void require(long founded, Topology topology) {
    if (founded != topology.founded()) {
      throw new IllegalStateException(
          ("this node belongs to the database founded at TID %d, and the ledger has one founded at"
                  + " %d: its members were all started with empty folders. Stop them and put their"
                  + " own folders back, or restore a backup into a new cluster")
              .formatted(founded, topology.founded()));
    }
  }
}
