package winnow.cli;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import winnow.platform.JsonFiles;
import winnow.platform.security.Authority;
import winnow.platform.security.Secret;

/**
 * A zip of a stopped cluster's node folders, with an export in each form, as one version of Winnow
 * wrote them. The constants describe every fixture that exists, so they never change.
 */
final class Fixture {
  static final Path FOLDER = Path.of("src/test/resources/formats");
  static final List<String> NODES = List.of("ledger-1", "store-1", "collector-1");
  static final String BINARY = "export.winnow";
  static final String JSON_LINES = "export.jsonl";

  /** Imported. Every document refers to it. */
  static final long HUB = 7;

  /** Imported, detached and reclaimed. */
  static final long RECLAIMED = 8;

  /** Detached with its one child, and kept by the hold or, from 0.2.0, by the sweep limit. */
  static final long ORPHAN = 9;

  /** That child. From 0.4.0 it keeps the version that it was imported with. */
  static final long CHILD = 11;

  static final long CHILD_VERSION = 2_000;

  /** Rewritten by {@link #REQUEST}. The hold keeps the version before. */
  static final long EDITED = 10;

  /** Imported, with an id far above the others. */
  static final long FAR = 1L << 40;

  static final String REQUEST = "the last edit";

  /** From 0.3.0: a transaction that is prepared and renewed, and would empty {@link #EDITED}. */
  static final String PREPARED = "a prepared edit";

  /** From 0.3.0: a request id that was aborted. */
  static final String ABORTED = "an aborted edit";

  /**
   * From 0.3.0: a transaction with one staged part, which would empty {@link #FAR}. The part's
   * number is the metadata of the last commit but one.
   */
  static final String STAGED = "a staged edit";

  /** From 0.5.0: a transaction that is prepared in parts, and would give a document a child. */
  static final String PREPARED_IN_PARTS = "a prepared edit in parts";

  /** From 0.5.0: the names of three tokens, and the time before a repair. */
  static final String TOKEN = "a-reader";

  static final String REVOKED_TOKEN = "a-former-reader";
  static final String SUSPENDED_TOKEN = "a-suspended-reader";
  static final Duration REPAIR_AFTER = Duration.ofMinutes(17);

  /** From 0.3.0: a backup's folder, whose log has every commit since the import. */
  static final String BACKUP = "backup";

  /** From 0.5.0: the folder of a second cluster, which has followed all of that backup. */
  static final String STANDBY = "standby";

  static final String HOLD = "for the fixture";
  static final String PAUSE = "a fixture is written";

  private Fixture() {}

  static void pack(Path cluster, Path standby, Path zip) throws IOException {
    try (FileSystem packed = FileSystems.newFileSystem(zip, Map.of("create", true))) {
      for (String name :
          Stream.concat(NODES.stream(), Stream.of(BINARY, JSON_LINES, BACKUP)).toList()) {
        copy(cluster.resolve(name), packed.getPath(name));
      }
      for (String node : NODES) {
        copy(standby.resolve(node), packed.getPath(STANDBY, node));
      }
    }
  }

  /** A fixture holds no credentials: it gets new ones, in a secret of format 1. */
  static void unpack(Path zip, Path cluster) throws IOException {
    try (FileSystem packed = FileSystems.newFileSystem(zip)) {
      copy(packed.getPath("/"), cluster);
    }
    giveASecret(cluster);
    if (Files.exists(cluster.resolve(STANDBY))) {
      giveASecret(cluster.resolve(STANDBY));
    }
  }

  private static void giveASecret(Path cluster) {
    Object id = JsonFiles.read(cluster.resolve("store-1/node.json"), Map.class).get("clusterId");
    writeOldSecret(cluster, id.toString());
  }

  /** As 0.2.0 wrote it. */
  static void writeOldSecret(Path cluster, String id) {
    Authority authority = Authority.create();
    JsonFiles.write(
        cluster.resolve(Secret.FILE),
        Map.of(
            "format",
            1,
            "clusterId",
            id,
            "nodeKey",
            UUID.randomUUID().toString(),
            "token",
            UUID.randomUUID().toString(),
            "applicationToken",
            UUID.randomUUID().toString(),
            "authority",
            authority.certificate(),
            "authorityKey",
            authority.key()));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Path target = to.resolve(from.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(target);
        } else if (!path.getFileName().toString().startsWith("LOG")) {
          // RocksDB's own messages name the machine's folders, and are not data.
          Files.copy(path, target);
        }
      }
    }
  }
}
