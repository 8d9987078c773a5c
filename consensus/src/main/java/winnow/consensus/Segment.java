package winnow.consensus;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;
import winnow.consensus.disk.SetAside;
import winnow.platform.Folders;
import winnow.runtime.Consensus.Place;

/** The part of one of Ratis's log files that passes its checksums. */
final class Segment {
  /** What {@link #seal} writes, and a crash may leave behind. */
  static final String FRESH_COPY = "sealing";

  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

  private final Path file;
  private long first = -1;
  private final LongArrayList terms = new LongArrayList();
  private int bytes = HEADER.length;
  private boolean cutShort;

  /** All that was read, if the file was still open. */
  private byte @Nullable [] openContent;

  private Segment(Path file) {
    this.file = file;
  }

  /** The log files in a folder, oldest first. */
  static List<Segment> readAll(Path folder) throws IOException {
    List<LogSegmentPath> paths;
    try (Stream<Path> files = Files.list(folder)) {
      paths =
          files
              .map(LogSegmentPath::matchLogSegment)
              .filter(Objects::nonNull)
              .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
              .toList();
    }
    return paths.parallelStream().map(Segment::read).toList();
  }

  /** The file is read whole before it is judged, so that an I/O error is never taken for damage. */
  private static Segment read(LogSegmentPath path) {
    Segment segment = new Segment(path.getPath());
    byte[] content;
    try {
      content = Files.readAllBytes(path.getPath());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path.getPath() + "; check the disk", e);
    }
    segment.parse(content);
    segment.openContent = LogFolder.isOpenSegment(path.getPath()) ? content : null;
    segment.cutShort =
        IntStream.range(segment.bytes, content.length).anyMatch(at -> content[at] != 0);
    return segment;
  }

  /** After the header, each entry is its length, its bytes and a checksum of both. Zeros follow. */
  private void parse(byte[] content) {
    if (content.length < bytes || !Arrays.equals(content, 0, bytes, HEADER, 0, bytes)) {
      return;
    }
    try {
      while (bytes < content.length && content[bytes] != 0) {
        CodedInputStream in = CodedInputStream.newInstance(content, bytes, content.length - bytes);
        byte[] body = in.readByteArray();
        CRC32C checksum = new CRC32C();
        checksum.update(content, bytes, in.getTotalBytesRead());
        if (Integer.reverseBytes(in.readFixed32()) != (int) checksum.getValue()) {
          return;
        }
        LogEntryProto entry = LogEntryProto.parseFrom(body);
        if (!isEmpty() && entry.getIndex() != last() + 1) {
          return;
        }
        add(entry);
        bytes += in.getTotalBytesRead();
      }
    } catch (IOException malformed) {
      // These bytes are in memory, so it is their form that is wrong. The sound part ends here.
    }
  }

  private void add(LogEntryProto entry) {
    if (isEmpty()) {
      first = entry.getIndex();
    }
    terms.add(entry.getTerm());
  }

  boolean isEmpty() {
    return terms.isEmpty();
  }

  long first() {
    return first;
  }

  long last() {
    return first + terms.size() - 1;
  }

  boolean holds(Place place) {
    long offset = place.index() - first;
    return offset >= 0 && offset < terms.size() && terms.getLong((int) offset) == place.term();
  }

  /** Whether the file was closed with more entries than can be read. An open file may end torn. */
  boolean isShort() {
    return !LogFolder.isOpenSegment(file) && !file.equals(closedName());
  }

  /**
   * Cuts off what cannot be read, and makes the rest durable. A file that was still open is written
   * anew: after a failed fsync, Linux serves the unwritten pages as if they were on the disk, and a
   * second fsync passes over them.
   */
  void seal(SetAside aside) throws IOException {
    if (cutShort) {
      aside.copy(file);
    }
    if (openContent == null) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(bytes).force(true);
      }
    } else {
      Path fresh = file.resolveSibling(FRESH_COPY);
      Folders.sync(Files.write(fresh, Arrays.copyOf(openContent, bytes)));
      Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.move(file, closedName(), StandardCopyOption.ATOMIC_MOVE);
  }

  void drop(SetAside aside) throws IOException {
    aside.move(file);
  }

  private Path closedName() {
    return file.resolveSibling("log_" + first + "-" + last());
  }
}
