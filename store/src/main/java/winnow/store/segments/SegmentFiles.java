package winnow.store.segments;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.runtime.DataFile;
import winnow.runtime.Disk;

/**
 * Segments, their spare files and their doomed files as one range of positions, with few of them
 * open. For one thread at a time.
 */
public final class SegmentFiles implements AutoCloseable {
  public static final long SEGMENT_BYTES = 64L << 20;

  /** The spare files' positions start here. */
  static final long SPARE = 1L << 60;

  private static final long FIRST_SPARE = SPARE / SEGMENT_BYTES;

  /** How the names of a segment's three files end, before the suffix. */
  private static final List<String> ENDINGS = List.of("", "-spare", "-doomed");

  private static final String SUFFIX = ".seg";
  private static final int MAX_OPEN = 16;

  /** Neighbours are fetched by one read of at most this size, across gaps of up to a page. */
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Bytes in memory, and their position in one of the files. */
  public record Span(long position, byte[] bytes, int offset, int length) {
    long end() {
      return position + length;
    }
  }

  private interface Source {
    byte @Nullable [] read(DataFile file, long offset, int length);
  }

  private interface Sink {
    void write(DataFile file, long offset, ByteBuffer bytes);
  }

  private final Disk disk;
  private final String folder;
  private final KnownLengths lengths;
  private final Consumer<String> onDamage;
  private final Long2ObjectLinkedOpenHashMap<DataFile> open = new Long2ObjectLinkedOpenHashMap<>();

  /** For reading alone. */
  public SegmentFiles(Disk disk, String folder) {
    this(disk, folder, new KnownLengths(), _ -> {});
  }

  /** {@code onDamage} hears, on the caller's thread, of damage that a write is about to hide. */
  SegmentFiles(Disk disk, String folder, KnownLengths lengths, Consumer<String> onDamage) {
    this.lengths = lengths;
    this.onDamage = onDamage;
    this.disk = disk;
    this.folder = folder;
  }

  /** The segment that a file belongs to. */
  static long segmentOf(long file) {
    return file % FIRST_SPARE;
  }

  /** The position at which a segment's doomed file starts. */
  public static long doomedStart(long segment) {
    return 2 * SPARE + segment * SEGMENT_BYTES;
  }

  static long doomedFile(long segment) {
    return doomedStart(segment) / SEGMENT_BYTES;
  }

  /** A segment's files. Its own comes last, since that is the one by which a start finds strays. */
  static long[] filesOf(long segment) {
    return new long[] {doomedFile(segment), segment + FIRST_SPARE, segment};
  }

  /** The segments, without their other files. */
  long[] list() {
    return disk.list(folder).stream()
        .filter(name -> name.matches("[0-9]{1,18}\\" + SUFFIX))
        .mapToLong(name -> Long.parseLong(name.substring(0, name.length() - SUFFIX.length())))
        .toArray();
  }

  /** The length of a file, without opening or creating it. */
  long size(long file) {
    return disk.size(path(file));
  }

  /** Whether the files are long enough to hold the spans. */
  public boolean reach(List<Span> spans) {
    Map<Long, Long> ends = new TreeMap<>();
    spans.forEach(span -> ends.merge(span.position() / SEGMENT_BYTES, span.end(), Math::max));
    return ends.entrySet().stream()
        .allMatch(end -> end.getValue() <= end.getKey() * SEGMENT_BYTES + size(end.getKey()));
  }

  /**
   * Fills the spans, unchecked. Pages that cannot be read give zeros, and then it returns false.
   */
  public boolean read(List<Span> spans) {
    LongArrayList unreadable = new LongArrayList();
    fill(spans, (file, offset, length) -> file.readOrZeros(offset, length, unreadable::add));
    return unreadable.isEmpty();
  }

  /** Fills spans until one is not in memory, and returns that one and the rest. */
  List<Span> readWhileInMemory(List<Span> spans) {
    return fill(spans, DataFile::readIfInMemory);
  }

  private List<Span> fill(List<Span> spans, Source source) {
    int filled = 0;
    for (List<Span> neighbours : byRead(spans)) {
      long from = neighbours.getFirst().position();
      int length = (int) (neighbours.getLast().end() - from);
      byte[] all = source.read(file(from / SEGMENT_BYTES), from % SEGMENT_BYTES, length);
      if (all == null) {
        break;
      }
      for (Span span : neighbours) {
        System.arraycopy(
            all, (int) (span.position() - from), span.bytes(), span.offset(), span.length());
      }
      filled += neighbours.size();
    }
    return spans.subList(filled, spans.size());
  }

  /** Cuts the spans into runs that one read fetches. */
  static List<List<Span>> byRead(List<Span> spans) {
    List<List<Span>> reads = new ArrayList<>();
    for (int first = 0, next = 1; first < spans.size(); first = next++) {
      while (next < spans.size()
          && follows(spans.get(next - 1), spans.get(next), DataFile.PAGE_BYTES)
          && spans.get(next).end() - spans.get(first).position() <= MAX_READ_BYTES) {
        next++;
      }
      reads.add(spans.subList(first, next));
    }
    return reads;
  }

  /** Writes and fsyncs. */
  public void write(List<Span> spans) {
    write(spans, DataFile::write);
  }

  /** The same for background work, by {@link DataFile#writeGently}. */
  public void writeGently(List<Span> spans) {
    write(spans, DataFile::writeGently);
  }

  @SuppressWarnings("ReferenceEquality") // Only spans of the very same array can be joined.
  private void write(List<Span> spans, Sink sink) {
    for (int first = 0, next = 1; first < spans.size(); first = next++) {
      Span span = spans.get(first);
      while (next < spans.size()
          && follows(spans.get(next - 1), spans.get(next), 0)
          && spans.get(next).bytes() == span.bytes()
          && spans.get(next).offset() - span.offset()
              == spans.get(next).position() - span.position()) {
        next++;
      }
      int length = (int) (spans.get(next - 1).end() - span.position());
      long number = span.position() / SEGMENT_BYTES;
      DataFile file = file(number);
      write(new Span(span.position(), span.bytes(), span.offset(), length), sink);
      if (next == spans.size() || spans.get(next).position() / SEGMENT_BYTES != number) {
        file.sync();
      }
    }
  }

  /** Writes new bytes at their own address, and fsyncs. */
  void append(long address, byte[] bytes, int length) {
    for (int done = 0; done < length; ) {
      int part = (int) Math.min(length - done, SEGMENT_BYTES - (address + done) % SEGMENT_BYTES);
      if (file((address + done) / SEGMENT_BYTES).size() < (address + done) % SEGMENT_BYTES) {
        onDamage.accept(path((address + done) / SEGMENT_BYTES) + " has lost its end");
      }
      write(List.of(new Span(address + done, bytes, done, part)));
      done += part;
    }
  }

  /** Writes zeros over positions that each lie in one file. It does not fsync. */
  public void zero(Ranges positions) {
    for (int i = 0; i < positions.count(); i++) {
      int length = (int) (positions.end(i) - positions.start(i));
      write(new Span(positions.start(i), new byte[length], 0, length), DataFile::write);
    }
  }

  /** Punches whole pages, at positions that each lie in one file. It does not fsync. */
  public void punch(Ranges positions) {
    for (int i = 0; i < positions.count(); i++) {
      long start = positions.start(i);
      file(start / SEGMENT_BYTES).punch(start % SEGMENT_BYTES, positions.end(i) - start);
    }
  }

  /** Cuts a segment to a length. */
  void truncate(long segment, long size) {
    lengths.forget(segment);
    DataFile file = file(segment);
    overUnreadablePages(segment, size, 1, () -> file.truncate(size));
  }

  private void write(Span span, Sink sink) {
    long number = span.position() / SEGMENT_BYTES;
    long offset = span.position() % SEGMENT_BYTES;
    DataFile file = file(number);
    // A write may lengthen the file, and leave a hole in place of what was cut off.
    if (lengths.hasShrunk(number, file::size)) {
      onDamage.accept(path(number) + " has lost its end");
    }
    overUnreadablePages(
        number,
        offset,
        span.length(),
        () ->
            sink.write(file, offset, ByteBuffer.wrap(span.bytes(), span.offset(), span.length())));
    lengths.reaches(number, offset + span.length());
  }

  /**
   * The kernel reads a page before it changes part of it, so an unreadable page fails such changes
   * for good. It is punched to make way. The other bodies on it then fail their checksums instead.
   */
  private void overUnreadablePages(long number, long offset, int length, Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException failure) {
      DataFile file = file(number);
      LongArrayList unreadable = new LongArrayList();
      file.readOrZeros(offset, length, unreadable::add);
      if (unreadable.isEmpty()) {
        throw failure;
      }
      onDamage.accept(path(number) + " has a page that cannot be read");
      unreadable.forEach((long page) -> file.punch(page, DataFile.PAGE_BYTES));
      change.run();
    }
  }

  /** Valid until the next call. */
  public DataFile file(long number) {
    DataFile file = open.getAndMoveToLast(number);
    if (file == null) {
      if (open.size() == MAX_OPEN) {
        open.removeFirst().close();
      }
      file = disk.openFile(path(number));
      open.put(number, file);
    }
    return file;
  }

  void delete(long[] numbers) {
    close(numbers);
    for (long number : numbers) {
      lengths.forget(number);
    }
    disk.deleteAll(LongStream.of(numbers).mapToObj(this::path).toList());
  }

  void close(long[] numbers) {
    for (long number : numbers) {
      DataFile file = open.remove(number);
      if (file != null) {
        file.close();
      }
    }
  }

  @Override
  public void close() {
    open.values().forEach(DataFile::close);
    open.clear();
  }

  private static boolean follows(Span earlier, Span later, int maxGap) {
    long gap = later.position() - earlier.end();
    return gap >= 0
        && gap <= maxGap
        && later.position() / SEGMENT_BYTES == earlier.position() / SEGMENT_BYTES;
  }

  String path(long number) {
    return folder + "/" + segmentOf(number) + ENDINGS.get((int) (number / FIRST_SPARE)) + SUFFIX;
  }
}
