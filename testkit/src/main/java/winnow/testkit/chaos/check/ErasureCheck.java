package winnow.testkit.chaos.check;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.client.WinnowClient;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * Searches every file of every running node for the bodies of reclaimed objects and of aborted
 * transactions. It knows a body by its start, where the workload puts the object's id twice, the
 * second time masked.
 */
public final class ErasureCheck {
  /** In place of an id, it marks the bodies of transactions that are never to commit. */
  public static final long ABORTED = (1L << 62) - 1;

  private static final long MARK = 0xE7A5_EDB0_D1E5_9C3FL;
  private static final int ID_BITS = 62;
  private static final int IDS_A_READ = 2_000;
  private static final int CHUNK_BYTES = 1 << 20;

  private ErasureCheck() {}

  /** The body has at least 16 bytes. */
  public static void mark(byte[] body, long id) {
    ByteBuffer.wrap(body).putLong(id).putLong(id ^ MARK);
  }

  /** Returns once none is left, or throws a Violation when the promised time is up. */
  public static void await(TestCluster cluster) {
    long start = System.nanoTime();
    for (Optional<String> found = search(cluster); found.isPresent(); found = search(cluster)) {
      if (Time.since(start).compareTo(Time.PROMISE) > 0) {
        throw new Violation(found.get());
      }
      Time.sleep(Duration.ofSeconds(5));
    }
  }

  private static Optional<String> search(TestCluster cluster) {
    boolean anyMarked = false;
    for (TestCluster.Node node : cluster.nodes()) {
      if (cluster.local().process(node.name()).isPresent()) {
        for (Path file : files(node.folder())) {
          LongSet ids = markedIds(file);
          if (ids.contains(ABORTED)) {
            return Optional.of(file + " holds a body of an aborted transaction");
          }
          anyMarked |= !ids.isEmpty();
          Optional<Long> reclaimed = firstReclaimed(cluster.client(), ids);
          if (reclaimed.isPresent()) {
            return Optional.of(file + " holds the body of reclaimed object " + reclaimed.get());
          }
        }
      }
    }
    return anyMarked
        ? Optional.empty()
        : Optional.of("the search finds no body, not even a live one");
  }

  private static Optional<Long> firstReclaimed(WinnowClient client, LongSet ids) {
    for (List<Long> some : Iterables.partition(ids, IDS_A_READ)) {
      for (StoredObject object :
          client.read(ReadRequest.newBuilder().addAllIds(some).build()).getObjectsList()) {
        if (object.getState() == StoredObject.State.RECLAIMED) {
          return Optional.of(object.getId());
        }
      }
    }
    return Optional.empty();
  }

  private static LongSet markedIds(Path file) {
    LongSet ids = new LongOpenHashSet();
    try (InputStream in = Files.newInputStream(file)) {
      long earlier = 0;
      long later = 0;
      for (byte[] chunk = in.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = in.readNBytes(CHUNK_BYTES)) {
        for (byte next : chunk) {
          earlier = (earlier << Byte.SIZE) | (later >>> (Long.SIZE - Byte.SIZE));
          later = (later << Byte.SIZE) | Byte.toUnsignedLong(next);
          if ((earlier ^ later) == MARK && earlier >>> ID_BITS == 0) {
            ids.add(earlier);
          }
        }
      }
    } catch (NoSuchFileException _) {
      // The node has deleted it meanwhile.
    } catch (IOException e) {
      throw new UncheckedIOException("cannot search " + file + ": " + e, e);
    }
    return ids;
  }

  private static List<Path> files(Path folder) {
    List<Path> files = new ArrayList<>();
    try {
      Files.walkFileTree(
          folder,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              if (attributes.isRegularFile()) {
                files.add(file);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
              return e instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(file, e);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + folder + ": " + e, e);
    }
    return files;
  }
}
