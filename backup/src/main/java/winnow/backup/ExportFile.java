package winnow.backup;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.io.output.CloseShieldOutputStream;
import winnow.model.IdSet;
import winnow.model.message.Safeguards;
import winnow.platform.Folders;
import winnow.platform.TrustedPaths;
import winnow.store.BulkCalls;
import winnow.transfer.TransferFailure;

/**
 * An export as it is written, from any number of threads. The file gets its name only once it is
 * whole, is readable by its owner alone, and never replaces another.
 */
final class ExportFile {
  private static final String PARTIAL = ".winnow-partial";

  private final Format format;
  private final OutputStream file;
  private final Progress progress;

  /** The objects that count: each once, and not those that were reclaimed afterwards. */
  private final IdSet objects = new IdSet();

  private long objectRecords;
  private long highestId;
  private int laters;
  private long bytes;
  private long digest;

  private ExportFile(boolean binary, OutputStream file, Progress progress) {

    format = binary ? new BinaryFrames() : new JsonLines();
    this.file = file;
    this.progress = progress;
  }

  /** {@code filler} calls {@link #start} first. */
  static <T> T write(Path path, boolean binary, Progress progress, Function<ExportFile, T> filler) {
    if (path.toString().equals("-")) {
      throw new TransferFailure("this command cannot write to standard output; name a file");
    }
    Path folder = Folders.parent(path);
    try {
      if (isPipe(path)) {
        TrustedPaths.require(path);
        try (OutputStream pipe = Compression.pack(path, new FileOutputStream(path.toFile()))) {
          return stream(pipe, binary, progress, filler);
        }
      }
      refuseExisting(path);
      removeAbandoned(folder);
      Path partial = Files.createTempFile(folder, path.getFileName() + ".", PARTIAL);
      partial.toFile().deleteOnExit();
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        // Held until the channel closes or the process dies.
        var _ = channel.lock();
        T result;
        try (OutputStream out =
            Compression.pack(
                path, CloseShieldOutputStream.wrap(Channels.newOutputStream(channel)))) {
          result = stream(out, binary, progress, filler);
        }
        channel.force(true);
        Files.move(partial, path);
        Folders.sync(folder);
        return result;
      } finally {
        Files.deleteIfExists(partial);
      }
    } catch (NoSuchFileException e) {
      throw new TransferFailure("the folder " + folder + " does not exist; create it first");
    } catch (IOException e) {
      throw new TransferFailure("cannot write " + path + ": " + e);
    }
  }

  /** The same to a stream, which is left open. */
  static <T> T stream(
      OutputStream out, boolean binary, Progress progress, Function<ExportFile, T> filler)
      throws IOException {
    ExportFile export = new ExportFile(binary, out, progress);
    export.format.writePreamble(out);
    T result = filler.apply(export);
    export.end();
    return result;
  }

  private static boolean isPipe(Path path) throws IOException {
    return Folders.exists(path) && Files.readAttributes(path, BasicFileAttributes.class).isOther();
  }

  private static void refuseExisting(Path path) throws IOException {
    BasicFileAttributes found;
    try {
      found = Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    } catch (NoSuchFileException e) {
      return;
    }
    if (found.isDirectory()) {
      throw new TransferFailure(path + " is a folder; the first argument names the new file");
    }
    throw new TransferFailure(path + " exists; choose another name, or remove it");
  }

  /** An export locks its file before it writes, so one with bytes and no lock was killed. */
  private static void removeAbandoned(Path folder) throws IOException {
    try (DirectoryStream<Path> partials = Files.newDirectoryStream(folder, "*" + PARTIAL)) {
      for (Path partial : partials) {
        try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
          if (channel.size() > 0 && channel.tryLock() != null) {
            Files.delete(partial);
          }
        } catch (OverlappingFileLockException | NoSuchFileException | AccessDeniedException e) {
          // It is being written, has just been finished, or is another user's.
        }
      }
    }
  }

  void start(long tid, long nextId) {
    append(List.of(new Part.Start(tid, nextId)));
  }

  void start(long tid, long nextId, Safeguards safeguards) {
    append(List.of(new Part.StartWithSettings(new Part.Start(tid, nextId), safeguards)));
  }

  /** What is added after this replaces what was added before. */
  synchronized void later(long tid, long nextId) {
    laters++;
    append(List.of(new Part.Later(tid, nextId)));
  }

  /** The bodies of those in {@code lost} are damaged in every copy. */
  void addObjects(List<BulkCalls.Item> items, IdSet lost) {
    append(
        items.stream()
            .<Part>map(
                it ->
                    lost.contains(it.id())
                        ? new Part.Lost(it.id(), it.refs())
                        : new Part.Stored(it))
            .toList());
    synchronized (this) {
      items.forEach(item -> objects.add(item.id()));
      objectRecords += items.size();
      items.forEach(item -> highestId = Math.max(highestId, item.id()));
    }
  }

  /** Only after {@link #later} may they include objects that were added. */
  void addReclaimed(IdSet ids) {
    List<Part> runs = new ArrayList<>();
    ids.forEachRun((first, count) -> runs.add(new Part.Gone(first, count)));
    append(runs);
    synchronized (this) {
      objects.removeAll(ids);
      highestId = Math.max(highestId, ids.last());
    }
  }

  void addBodiesHoldIds() {
    append(List.of(new Part.BodiesHoldIds()));
  }

  synchronized boolean hasAny(IdSet ids) {
    return ids.intersects(objects);
  }

  /** Of the objects and the reclaimed ids so far. */
  synchronized long highestId() {
    return highestId;
  }

  synchronized long objects() {
    return objects.size();
  }

  private synchronized void end() {
    append(List.of(new Part.EndWithDigest(objectRecords, digest)));
  }

  private void append(List<Part> parts) {
    if (parts.isEmpty()) {
      return;
    }
    long sum = parts.stream().mapToLong(Part::digest).sum();
    byte[] encoded = format.encode(parts);
    synchronized (this) {
      try {
        file.write(encoded);
      } catch (IOException e) {
        throw new TransferFailure("cannot write the export: " + e);
      }
      bytes += encoded.length;
      digest += Part.weighted(sum, laters);
      progress.at("exporting", bytes, 0);
    }
  }
}
