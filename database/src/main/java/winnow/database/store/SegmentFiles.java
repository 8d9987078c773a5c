package winnow.database.store;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import winnow.runtime.DataFile;
import winnow.runtime.Disk;

/** Segment files as one range of addresses, with few of them open. For one thread at a time. */
final class SegmentFiles implements AutoCloseable {
  static final long SEGMENT_BYTES = 64L << 20;

  private static final String SUFFIX = ".seg";
  private static final int MAX_OPEN = 16;

  /** Neighbours are fetched by one read of at most this size. */
  private static final int MAX_SPAN_BYTES = 256 << 10;

  private final Disk disk;
  private final String folder;
  private final Long2ObjectLinkedOpenHashMap<DataFile> open = new Long2ObjectLinkedOpenHashMap<>();

  SegmentFiles(Disk disk, String folder) {
    this.disk = disk;
    this.folder = folder;
  }

  long[] list() {
    return disk.list(folder).stream()
        .filter(name -> name.matches("[0-9]{1,18}\\" + SUFFIX))
        .mapToLong(name -> Long.parseLong(name.substring(0, name.length() - SUFFIX.length())))
        .toArray();
  }

  /** Reads each body that {@code into} still lacks. Nothing is checked. */
  void read(List<Body> bodies, byte[][] into) {
    for (int first = 0, next = 1; first < bodies.size(); first = next++) {
      if (into[first] != null) {
        continue;
      }
      long from = bodies.get(first).address();
      while (next < bodies.size()
          && into[next] == null
          && bodies.get(next).address() == bodies.get(next - 1).end()
          && bodies.get(next).end() - from <= MAX_SPAN_BYTES) {
        next++;
      }
      byte[] span = read(from, (int) (bodies.get(next - 1).end() - from));
      for (int i = first; i < next; i++) {
        Body body = bodies.get(i);
        int offset = (int) (body.address() - from);
        into[i] = next - first == 1 ? span : Arrays.copyOfRange(span, offset, offset + body.size());
      }
    }
  }

  /** Writes and fsyncs. */
  void write(long address, byte[] bytes, int length) {
    for (int done = 0; done < length; ) {
      int piece = piece(address + done, length - done);
      DataFile file = file((address + done) / SEGMENT_BYTES);
      file.write((address + done) % SEGMENT_BYTES, ByteBuffer.wrap(bytes, done, piece).slice());
      file.sync();
      done += piece;
    }
  }

  /** Valid until the next call. */
  DataFile file(long segment) {
    DataFile file = open.getAndMoveToLast(segment);
    if (file == null) {
      if (open.size() == MAX_OPEN) {
        open.removeFirst().close();
      }
      file = disk.openFile(path(segment));
      open.put(segment, file);
    }
    return file;
  }

  void delete(long segment) {
    close(segment);
    disk.delete(path(segment));
  }

  void close(long segment) {
    DataFile file = open.remove(segment);
    if (file != null) {
      file.close();
    }
  }

  @Override
  public void close() {
    open.values().forEach(DataFile::close);
    open.clear();
  }

  private byte[] read(long address, int length) {
    int piece = piece(address, length);
    byte[] first = file(address / SEGMENT_BYTES).read(address % SEGMENT_BYTES, piece);
    return piece == length ? first : Bytes.concat(first, read(address + piece, length - piece));
  }

  /** How much of a range lies in its first segment. */
  private static int piece(long address, int length) {
    return (int) Math.min(length, SEGMENT_BYTES - address % SEGMENT_BYTES);
  }

  private String path(long segment) {
    return folder + "/" + segment + SUFFIX;
  }
}
