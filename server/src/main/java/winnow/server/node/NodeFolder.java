package winnow.server.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import winnow.model.Role;
import winnow.platform.Folders;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;

/** A node's hold on its folder: no other process uses it, and it is this very node's. */
public final class NodeFolder implements AutoCloseable {
  /**
   * The only format that releases before 0.3.0 check before they open a table, and they damage a
   * table that they cannot read. Later changes are covered by the {@link VersionFile}.
   */
  private static final int FORMAT = 3;

  private static final String LABEL = "node.json";
  private static final String LOCK = "lock";

  /** Whose folder it is. The format covers everything in it. */
  record Label(int format, String clusterId, String role, String name) {}

  private final FileChannel lock;

  private NodeFolder(FileChannel lock) {
    this.lock = lock;
  }

  /**
   * Locks the folder, and durably gives it this version's label before anything is opened. A
   * refusal, here or by {@code mayStart}, leaves the folder as it was.
   */
  static NodeFolder claim(NodeSettings node, String clusterId, Runnable mayStart)
      throws IOException {
    check(node, clusterId);
    if (Folders.exists(node.dir().resolve(LOCK))) {
      // A node that runs here is a better reason to give than the ports that it has.
      lock(node.dir(), false).close();
    }
    mayStart.run();
    NodeFolder folder = lock(node.dir(), false);
    // 0.1.0 left these open to every user.
    for (String name : List.of(".", "data", "raft")) {
      Folders.makePrivate(node.dir().resolve(name));
    }
    // Another node may have labelled it before the lock was held.
    if (!check(node, clusterId) || label(node.dir()).format < FORMAT) {
      JsonFiles.write(
          node.dir().resolve(LABEL), new Label(FORMAT, clusterId, node.role().word(), node.name()));
    }
    return folder;
  }

  /** Locks a store's folder for a tool that reads it, and writes nothing there. */
  public static NodeFolder claimStoppedStore(Path dir) {
    if (!Folders.exists(dir.resolve(LABEL)) || !label(dir).role.equals(Role.STORE.word())) {
      throw new SetupFailure(dir + " is not a store's folder: its " + LABEL + " would say so.");
    }
    return lock(dir, true);
  }

  private static NodeFolder lock(Path dir, boolean toRead) {
    try {
      FileChannel lock = toRead ? openLockToRead(dir) : openLockToWrite(dir);
      if (lock.tryLock(0, Long.MAX_VALUE, toRead) == null) {
        lock.close();
        throw new SetupFailure(
            "the folder " + dir + " is in use by a running node. Stop that first.");
      }
      return new NodeFolder(lock);
    } catch (IOException e) {
      throw new SetupFailure("cannot use the folder " + dir + ": " + e, e);
    }
  }

  private static FileChannel openLockToWrite(Path dir) throws IOException {
    TrustedPaths.createFolder(dir);
    return FileChannel.open(dir.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** A copy of a folder may lack the lock file, and then no node runs in it. */
  private static FileChannel openLockToRead(Path dir) throws IOException {
    return FileChannel.open(dir.resolve(Folders.exists(dir.resolve(LOCK)) ? LOCK : LABEL));
  }

  /** Refuses a folder that is not this node's, and changes nothing. Returns false for a new one. */
  public static boolean check(NodeSettings node, String clusterId) {
    Path dir = node.dir();
    Stream.of(dir, dir.resolve("data"), dir.resolve("raft"), dir.resolve(LOCK), node.log())
        .forEach(TrustedPaths::require);
    if (!Folders.exists(dir.resolve(LABEL))) {
      if (Folders.exists(dir.resolve("data")) || Folders.exists(dir.resolve("raft"))) {
        throw refusal(dir, "holds data but no " + LABEL + " to say whose", "Restore that file");
      }
      return false;
    }
    Label label = label(dir);
    if (!clusterId.equals(label.clusterId)) {
      throw refusal(
          dir,
          "belongs to another cluster, " + label.clusterId + ", and not to " + clusterId,
          "Use it with that cluster's secret");
    }
    if (!node.role().word().equals(label.role) || !node.name().equals(label.name)) {
      throw refusal(
          dir,
          "belongs to the %s %s, and not to the %s %s"
              .formatted(label.role, label.name, node.role().word(), node.name()),
          "Start it with that --role and --name");
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static Label label(Path dir) {
    Label label = JsonFiles.read(dir.resolve(LABEL), Label.class);
    if (label.format < 1 || label.format > FORMAT) {
      throw new SetupFailure(
          "the folder %s has format %s, and this version reads only formats 1 to %s. Run the version that wrote it."
              .formatted(dir, label.format, FORMAT));
    }
    VersionFile.read(dir);
    return label;
  }

  private static SetupFailure refusal(Path dir, String problem, String remedy) {
    return new SetupFailure(
        "the folder %s %s. %s, or give this node a new folder and keep this one."
            .formatted(dir, problem, remedy));
  }
}
