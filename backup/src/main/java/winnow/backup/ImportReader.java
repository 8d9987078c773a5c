package winnow.backup;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.CountingInputStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import winnow.transfer.TransferFailure;

/**
 * Reads an import file, any number of times. The first reading notes each chunk's hash. A later one
 * hands over no record of a chunk that has changed since, so only what was checked is ever loaded.
 */
final class ImportReader {
  private static final int PARSERS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private record Parsed(long hash, List<Format.Placed> records) {}

  private final String name;
  private final Path path;
  private final Progress progress;
  private final LongArrayList chunkHashes = new LongArrayList();
  private boolean readBefore;
  private LongFunction<String> places = Long::toString;

  /** {@code -} is standard input. */
  ImportReader(Path given, Progress progress) {
    this.progress = progress;
    boolean standard = given.toString().equals("-");
    name = standard ? "standard input" : given.toString();
    try {
      if (standard) {
        path = spool(System.in);
      } else if (Files.readAttributes(given, BasicFileAttributes.class).isOther()) {
        try (InputStream pipe = new FileInputStream(given.toFile())) {
          path = spool(pipe);
        }
      } else {
        path = given;
      }
    } catch (NoSuchFileException e) {
      throw new TransferFailure(name + " does not exist");
    } catch (IOException e) {
      throw new TransferFailure("cannot read " + name + ": " + e);
    }
  }

  String name() {
    return name;
  }

  /** Parses on several threads, and hands the records over in file order on this one. */
  void read(String stage, Consumer<Format.Placed> receiver) {
    try (CountingInputStream counted = new CountingInputStream(Files.newInputStream(path));
        BufferedInputStream file = Compression.unpack(counted)) {
      long size = Files.size(path);
      Format format = Format.of(file);
      places = format::describe;
      int[] chunks = {0};
      chunks(format.cut(file))
          .gather(Gatherers.mapConcurrent(PARSERS, chunk -> parse(format, chunk)))
          .forEachOrdered(
              parsed -> {
                requireUnchanged(chunks[0]++, parsed.hash());
                parsed.records().forEach(receiver);
                progress.at(stage, counted.getCount(), size);
              });
      if (chunks[0] != chunkHashes.size()) {
        throw changed();
      }
      readBefore = true;
    } catch (Format.Flaw flaw) {
      throw readBefore ? changed() : failure(flaw);
    } catch (IOException | UncheckedIOException e) {
      throw new TransferFailure("cannot read " + name + ": " + e);
    }
  }

  /** Stands for all the file's records, once it has been read. */
  long hash() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    chunkHashes.forEach(hasher::putLong);
    return hasher.hash().asLong();
  }

  /** A place in the file, in words. */
  String describe(long place) {
    return places.apply(place);
  }

  TransferFailure failure(Format.Flaw flaw) {
    return new TransferFailure(name + ", " + describe(flaw.place) + ": " + flaw.getMessage());
  }

  private void requireUnchanged(int chunk, long hash) {
    if (!readBefore) {
      chunkHashes.add(hash);
    } else if (chunk >= chunkHashes.size() || chunkHashes.getLong(chunk) != hash) {
      throw changed();
    }
  }

  private TransferFailure changed() {
    return new TransferFailure(name + " has changed since it was checked");
  }

  /** A pipe can be read only once, and an import must be checked before it is loaded. */
  private Path spool(InputStream pipe) {
    try {
      Path copy = Files.createTempFile("winnow-import-", ".pipe");
      copy.toFile().deleteOnExit();
      try (OutputStream out = Files.newOutputStream(copy)) {
        pipe.transferTo(out);
      }
      return copy;
    } catch (IOException e) {
      throw new TransferFailure(
          "cannot copy %s to %s: %s. Name another folder with WINNOW_JAVA_OPTS=-Djava.io.tmpdir=FOLDER"
              .formatted(name, System.getProperty("java.io.tmpdir"), e));
    }
  }

  private Parsed parse(Format format, Format.Chunk chunk) {
    List<Format.Placed> records = format.parse(chunk);
    return new Parsed(
        Hashing.murmur3_128().hashBytes(chunk.bytes()).asLong(),
        readBefore ? records : records.stream().map(Format.Placed::digested).toList());
  }

  private static Stream<Format.Chunk> chunks(Format.Cutter cutter) {
    return Stream.generate(
            () -> {
              try {
                return Optional.ofNullable(cutter.next());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow);
  }
}
