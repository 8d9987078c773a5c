package winnow.store.objects.runs;

import java.util.Arrays;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/** The rows of some versions as one row, with a position among them. It starts before the first. */
final class VersionPage {
  /** Ids and TIDs are written as steps from the version before. */
  static final class Writer {
    private final Encoder out = new Encoder(4_096);
    private long lastId;
    private long lastTid;

    void add(long id, long tid, byte[] bytes, int from, int length) {
      out.signed(id - lastId).signed(tid - lastTid);
      out.number(length).raw(bytes, from, length);
      lastId = id;
      lastTid = tid;
    }

    byte[] toBytes() {
      return out.toArray();
    }
  }

  private final byte[] bytes;
  private final Decoder in;
  private long id;
  private long tid;
  private int length;

  VersionPage(byte[] bytes) {
    this.bytes = bytes;
    in = new Decoder(bytes);
  }

  boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    id += in.signed();
    tid += in.signed();
    length = in.count();
    in.skip(length);
    return true;
  }

  long id() {
    return id;
  }

  /** The TID that replaced the version. */
  long tid() {
    return tid;
  }

  byte[] row() {
    int end = bytes.length - in.remaining();
    return Arrays.copyOfRange(bytes, end - length, end);
  }
}
