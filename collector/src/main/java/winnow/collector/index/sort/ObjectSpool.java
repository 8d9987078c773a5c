package winnow.collector.index.sort;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.runtime.DataFile;

/**
 * A queue of objects that wait in a scratch file, in the frames that a store packed. A frame is
 * read only when its first object is taken. It blocks.
 */
public final class ObjectSpool {
  /** For each object its size and referents, and between two objects the step of the id. */
  public record Frame(long firstId, byte[] bytes) {}

  public record Item(long id, int size, long[] referents) {}

  /** Packs objects into frames. One with many referents gets a frame to itself. */
  public static final class Framer {
    private final int frameIds;
    private final List<Frame> frames = new ArrayList<>();
    private Encoder open = new Encoder(0);
    private long firstId;
    private long lastId;
    private long ids;

    /**
     * @param frameIds objects and referents in a frame
     */
    public Framer(int frameIds) {
      this.frameIds = frameIds;
    }

    public void add(long id, int size, long[] referents) {
      if (ids + 1 + referents.length > frameIds) {
        endFrame();
      }
      if (ids == 0) {
        firstId = id;
      } else {
        open.number(id - lastId);
      }
      open.number(size).numbers(referents, id);
      lastId = id;
      ids += 1 + referents.length;
    }

    public List<Frame> finish() {
      endFrame();
      return frames;
    }

    private void endFrame() {
      if (ids > 0) {
        frames.add(new Frame(firstId, open.toArray()));
        open = new Encoder();
        ids = 0;
      }
    }
  }

  private final Spool frames;
  private final LongArrayFIFOQueue firstIds = new LongArrayFIFOQueue();
  private @Nullable Decoder open;
  private long nextOpenId;

  public ObjectSpool(DataFile scratch) {
    frames = new Spool(scratch);
  }

  /** Adds the frame's objects whose ids are above {@code after}. */
  public void add(Frame frame, long after) {
    byte[] bytes = frame.bytes();
    Decoder in = new Decoder(bytes);
    long id = frame.firstId();
    for (; id <= after; id += in.number()) {
      read(id, in);
      if (in.remaining() == 0) {
        return;
      }
    }
    firstIds.enqueue(id);
    frames.add(Arrays.copyOfRange(bytes, bytes.length - in.remaining(), bytes.length));
  }

  public boolean isEmpty() {
    return open == null && frames.isEmpty();
  }

  public long nextId() {
    return open == null ? firstIds.firstLong() : nextOpenId;
  }

  public Item remove() {
    long id = open == null ? firstIds.dequeueLong() : nextOpenId;
    Decoder in = open == null ? new Decoder(frames.remove()) : open;
    Item item = read(id, in);
    open = null;
    if (in.remaining() > 0) {
      nextOpenId = id + in.number();
      open = in;
    }
    return item;
  }

  private static Item read(long id, Decoder in) {
    return new Item(id, (int) in.number(), in.numbers(id));
  }
}
