package winnow.server.backup;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.CountingInputStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import winnow.database.backup.TransferFailure;

/**
 * Reads an import file, any number of times. The first reading notes each chunk's hash. A later one
 * hands over no record of a chunk that has changed since, so only what was checked is ever loaded.
 */
final class ImportReader {
  private static final int PARSERS = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final byte[] GZIP = {0x1f, (byte) 0x8b};

  private record Parsed(long hash, List<Format.Placed> records) {}

  private final Path path;
  private final Progress progress;
  private final LongArrayList chunkHashes = new LongArrayList();
  private boolean readBefore;
  private LongFunction<String> places = Long::toString;

  ImportReader(Path path, Progress progress) {
    this.path = path;
    this.progress = progress;
  }

  /** Parses on several threads, and hands the records over in file order on this one. */
  void read(String stage, Consumer<Format.Placed> receiver) {
    try (CountingInputStream counted = new CountingInputStream(Files.newInputStream(path));
        BufferedInputStream file = unpacked(counted)) {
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
      throw new TransferFailure("cannot read " + path + ": " + e);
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
    return new TransferFailure(path + ", " + describe(flaw.place) + ": " + flaw.getMessage());
  }

  private void requireUnchanged(int chunk, long hash) {
    if (!readBefore) {
      chunkHashes.add(hash);
    } else if (chunk >= chunkHashes.size() || chunkHashes.getLong(chunk) != hash) {
      throw changed();
    }
  }

  private TransferFailure changed() {
    return new TransferFailure(path + " has changed since it was checked");
  }

  private static BufferedInputStream unpacked(InputStream raw) throws IOException {
    BufferedInputStream file = new BufferedInputStream(raw);
    return Format.begins(file, GZIP)
        ? new BufferedInputStream(new GZIPInputStream(file, 1 << 16))
        : file;
  }

  private static Parsed parse(Format format, Format.Chunk chunk) {
    return new Parsed(Hashing.murmur3_128().hashBytes(chunk.bytes()).asLong(), format.parse(chunk));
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
