package winnow.database.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.List;
import winnow.runtime.DataFile;
import winnow.runtime.Disk;

/**
 * Segments and their spare files as one range of positions, with few of them open. For one thread
 * at a time.
 */
final class SegmentFiles implements AutoCloseable {
  static final long SEGMENT_BYTES = 64L << 20;

  /** The spare files' positions start here. */
  static final long SPARE = 1L << 60;

  private static final long FIRST_SPARE = SPARE / SEGMENT_BYTES;

  private static final String SUFFIX = ".seg";
  private static final int MAX_OPEN = 16;

  /** Neighbours are fetched by one read of at most this size, across gaps of up to a page. */
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Bytes in memory, and their position in one of the files. */
  record Span(long position, byte[] bytes, int offset, int length) {
    long end() {
      return position + length;
    }
  }

  private final Disk disk;
  private final String folder;
  private final Long2ObjectLinkedOpenHashMap<DataFile> open = new Long2ObjectLinkedOpenHashMap<>();

  SegmentFiles(Disk disk, String folder) {
    this.disk = disk;
    this.folder = folder;
  }

  /** The segment that a file belongs to. */
  static long segmentOf(long file) {
    return file % FIRST_SPARE;
  }

  /** The segments, without their spare files. */
  long[] list() {
    return disk.list(folder).stream()
        .filter(name -> name.matches("[0-9]{1,18}\\" + SUFFIX))
        .mapToLong(name -> Long.parseLong(name.substring(0, name.length() - SUFFIX.length())))
        .toArray();
  }

  /** Fills the spans. Nothing is checked. */
  void read(List<Span> spans) {
    for (int first = 0, next = 1; first < spans.size(); first = next++) {
      long from = spans.get(first).position();
      while (next < spans.size()
          && follows(spans.get(next - 1), spans.get(next), DataFile.PAGE_BYTES)
          && spans.get(next).end() - from <= MAX_READ_BYTES) {
        next++;
      }
      int length = (int) (spans.get(next - 1).end() - from);
      byte[] all = file(from / SEGMENT_BYTES).read(from % SEGMENT_BYTES, length);
      for (Span span : spans.subList(first, next)) {
        System.arraycopy(
            all, (int) (span.position() - from), span.bytes(), span.offset(), span.length());
      }
    }
  }

  /** Writes and fsyncs. The spans are of one array. */
  void write(List<Span> spans) {
    for (int first = 0, next = 1; first < spans.size(); first = next++) {
      Span span = spans.get(first);
      while (next < spans.size()
          && follows(spans.get(next - 1), spans.get(next), 0)
          && spans.get(next).offset() - span.offset()
              == spans.get(next).position() - span.position()) {
        next++;
      }
      int length = (int) (spans.get(next - 1).end() - span.position());
      long number = span.position() / SEGMENT_BYTES;
      DataFile file = file(number);
      file.write(
          span.position() % SEGMENT_BYTES,
          ByteBuffer.wrap(span.bytes(), span.offset(), length).slice());
      if (next == spans.size() || spans.get(next).position() / SEGMENT_BYTES != number) {
        file.sync();
      }
    }
  }

  /** Writes new bytes at their own address, and fsyncs. */
  void append(long address, byte[] bytes, int length) {
    for (int done = 0; done < length; ) {
      int part = (int) Math.min(length - done, SEGMENT_BYTES - (address + done) % SEGMENT_BYTES);
      write(List.of(new Span(address + done, bytes, done, part)));
      done += part;
    }
  }

  /** Valid until the next call. */
  DataFile file(long number) {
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

  /** Removes a segment and its spare file. */
  void delete(long segment) {
    close(segment);
    disk.delete(path(segment + FIRST_SPARE));
    disk.delete(path(segment));
  }

  void close(long segment) {
    for (long number : new long[] {segment, segment + FIRST_SPARE}) {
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

  private String path(long number) {
    return folder + "/" + segmentOf(number) + (number < FIRST_SPARE ? "" : "-spare") + SUFFIX;
  }
}
