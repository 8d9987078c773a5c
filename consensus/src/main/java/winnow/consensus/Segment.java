package winnow.consensus;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import winnow.database.ledger.Consensus.Place;

/** The part of one of Ratis's log files that passes its checksums. */
final class Segment {
  private final Path file;
  private long first = -1;
  private final LongArrayList terms = new LongArrayList();
  private long bytes = SegmentedRaftLogFormat.getHeaderLength();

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

  private static Segment read(LogSegmentPath path) {
    Segment segment = new Segment(path.getPath());
    try {
      LogSegment.readSegmentFile(
          path.getPath().toFile(),
          path.getStartEnd(),
          RatisTuning.APPEND_BYTES,
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          segment::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return segment;
  }

  private void add(LogEntryProto entry) {
    if (isEmpty()) {
      first = entry.getIndex();
    }
    terms.add(entry.getTerm());
    int size = entry.getSerializedSize();
    bytes += CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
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
   * Cuts off what cannot be read, and fsyncs the rest: a killed process may have left it unsynced.
   */
  void seal() throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(bytes).force(true);
    }
    Files.move(file, closedName(), StandardCopyOption.ATOMIC_MOVE);
  }

  void delete() throws IOException {
    Files.delete(file);
  }

  private Path closedName() {
    return file.resolveSibling("log_" + first + "-" + last());
  }
}
