package winnow.server.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.codec.Codec;
import winnow.model.codec.StoredSchema;
import winnow.platform.Folders;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.disk.Ballast;
import winnow.runtime.ClusterVersion;

/**
 * The newest cluster version in which a node's folder may have been written. It is saved before
 * anything is written in that version, so an older program knows to leave the folder alone. A
 * folder without the file is new, or from before cluster version 5.
 */
public record VersionFile(int clusterVersion) {
  private static final Logger LOG = LoggerFactory.getLogger(VersionFile.class);
  private static final String NAME = "version.json";

  /** Whether this program can use the folder without shutting an older one out. */
  public static boolean isRecent(Path dir) {
    return saved(dir) >= Codec.PREVIOUS_SCHEMA;
  }

  private static int saved(Path dir) {
    Path file = dir.resolve(NAME);
    return Folders.exists(file) ? JsonFiles.read(file, VersionFile.class).clusterVersion : 0;
  }

  /** Throws {@link SetupFailure} if this program is too old for the folder. */
  static int read(Path dir) {
    int version = saved(dir);
    if (version > Codec.SCHEMA) {
      throw new SetupFailure(
          "cannot use the folder %s, because %s."
              .formatted(dir, new ClusterVersion.ProgramTooOld(version).getMessage()));
    }
    return Math.max(version, Codec.PREVIOUS_SCHEMA);
  }

  /**
   * Makes the folders of a process's nodes, and all that it stores, follow the cluster's version as
   * one of those nodes hears it. A process writes in one version, so its folders rise together.
   */
  static synchronized void follow(List<Path> dirs, ClusterVersion cluster) {
    int saved = dirs.stream().mapToInt(VersionFile::read).max().orElseThrow();
    writeIn(saved, dirs);
    if (saved < Codec.SCHEMA) {
      dirs.forEach(Ballast::keepLittle);
    }
    cluster.resume(
        saved,
        raised -> {
          writeIn(raised, dirs);
          LOG.info("The cluster has version {}, which this node writes from now on", raised);
        });
  }

  private static synchronized void writeIn(int version, List<Path> dirs) {
    for (Path dir : dirs) {
      if (saved(dir) < version) {
        save(dir, version);
      }
    }
    StoredSchema.set(version);
  }

  static void save(Path dir, int version) {
    try {
      Ballast.makeRoom(dir, 0);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make room in " + dir + ": " + e, e);
    }
    JsonFiles.write(dir.resolve(NAME), new VersionFile(version));
  }
}
