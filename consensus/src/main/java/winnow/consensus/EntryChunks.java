package winnow.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * How the ledger's entries lie in Ratis's log: cut into pieces, so that no buffer, message or
 * checksum has to hold a large one whole. A piece is a kind, its number within the entry, and the
 * bytes. An entry's place is that of its last piece.
 */
final class EntryChunks {
  static final int MAX_BYTES = 1 << 20;

  private static final byte OWN = 0;
  private static final byte MORE = 1;
  private static final byte LAST = 2;
  private static final int HEADER_BYTES = 5;

  private EntryChunks() {}

  /** An entry that the ledger never sees. */
  static ByteString own() {
    return header(OWN, 0);
  }

  static List<ByteString> split(byte[] entry) {
    List<ByteString> pieces = new ArrayList<>();
    int from = 0;
    do {
      int length = Math.min(MAX_BYTES, entry.length - from);
      ByteString bytes = UnsafeByteOperations.unsafeWrap(entry, from, length);
      from += length;
      pieces.add(header(from == entry.length ? LAST : MORE, pieces.size()).concat(bytes));
    } while (from < entry.length);
    return pieces;
  }

  /** Takes all the pieces of one entry, in order. */
  static byte[] join(List<LogEntryProto> pieces) {
    ByteString whole = ByteString.EMPTY;
    for (LogEntryProto piece : pieces) {
      whole = whole.concat(data(piece).substring(HEADER_BYTES));
    }
    return whole.toByteArray();
  }

  static boolean endsEntry(LogEntryProto raw) {
    return kind(raw) == LAST;
  }

  static boolean continuesInNext(LogEntryProto raw) {
    return kind(raw) == MORE;
  }

  /** The index of the first piece of this piece's entry. */
  static long firstIndex(LogEntryProto piece) {
    return piece.getIndex()
        - data(piece).substring(1, HEADER_BYTES).asReadOnlyByteBuffer().getInt();
  }

  private static byte kind(LogEntryProto raw) {
    return raw.hasStateMachineLogEntry() ? data(raw).byteAt(0) : OWN;
  }

  private static ByteString data(LogEntryProto piece) {
    return piece.getStateMachineLogEntry().getLogData();
  }

  private static ByteString header(byte kind, int number) {
    return ByteString.copyFrom(ByteBuffer.allocate(HEADER_BYTES).put(kind).putInt(number).flip());
  }
}
