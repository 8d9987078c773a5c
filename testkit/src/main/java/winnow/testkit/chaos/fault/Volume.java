package winnow.testkit.chaos.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import winnow.testkit.Time;

/**
 * A file system for the whole cluster, in a sparse file, so that it can lose power or fill up. It
 * needs root, a loop device, e2fsprogs and xfsprogs.
 */
public final class Volume implements AutoCloseable {
  private static final String SIZE = "48G";

  /** The file systems that stores are tested on. */
  public enum Format {
    EXT4,
    XFS
  }

  private final Format format;
  private final Path base;
  private final Path folder;
  private final Path image;
  private final Path filler;
  private final Thread disposal = new Thread(this::disposeAfterCluster);

  public Volume(Path parent) {
    this(parent, Format.EXT4);
  }

  public Volume(Path parent, Format format) {
    this.format = format;
    base = Disks.newFolder(parent, "volume-");
    folder = Disks.newFolder(base, "disk-");
    image = base.resolve("image");
    filler = folder.resolve("filler");
    Command.run("truncate", "-s", SIZE, image.toString());
    switch (format) {
      case EXT4 -> Command.run("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init=1", image.toString());
      case XFS -> Command.run("mkfs.xfs", "-q", image.toString());
    }
    // Each `ip netns exec` copies the mounts. Only under a shared one does an unmount reach those.
    Command.run("mount", "--bind", "--make-shared", base.toString(), base.toString());
    mount();
    Runtime.getRuntime().addShutdownHook(disposal);
  }

  public Path folder() {
    return folder;
  }

  /** Drops whatever has not reached the device, the journal's tail included. Nodes must be dead. */
  public void losePower() {
    Command.run("xfs_io", "-x", "-c", "shutdown", folder.toString());
    Command.run("umount", folder.toString());
    mount();
  }

  /** Leaves less than nodes want to have free, and takes no room in the image. */
  public void fill() {
    takeAllBut(1L << 30);
  }

  /** Leaves nothing, so that the nodes' own writes fail. */
  public void exhaust() {
    if (folder.toFile().getUsableSpace() > 128L << 20) {
      takeAllBut(64L << 20);
    }
    try (var out = Files.newOutputStream(filler, StandardOpenOption.APPEND)) {
      for (byte[] block = new byte[4096]; ; ) {
        out.write(block);
      }
    } catch (IOException _) {
      // The disk is full.
    }
  }

  public void free() {
    Command.run("rm", filler.toString());
  }

  @Override
  public void close() {
    if (Runtime.getRuntime().removeShutdownHook(disposal)) {
      dispose();
    }
  }

  /** Hooks run side by side, and the cluster's needs its folder to find the nodes. */
  private void disposeAfterCluster() {
    Time.await(
        Duration.ofMinutes(1),
        () -> "a cluster is still in " + folder + ". Stop it, and unmount that folder.",
        () ->
            Objects.requireNonNull(folder.toFile().list((_, name) -> name.startsWith("winnow")))
                    .length
                == 0);
    dispose();
  }

  private void dispose() {
    Command.run("umount", folder.toString());
    // The loop device lets go of the image a moment later.
    Command.run("umount", "--lazy", base.toString());
    Command.run("rm", "-d", "--", image.toString(), folder.toString(), base.toString());
  }

  private void takeAllBut(long bytes) {
    long length = folder.toFile().getUsableSpace() - bytes;
    Command.run("fallocate", "-l", Long.toString(length), filler.toString());
  }

  private void mount() {
    String options = format == Format.EXT4 ? "loop,discard,noinit_itable" : "loop,discard";
    Command.run("mount", "-o", options, image.toString(), folder.toString());
  }
}
