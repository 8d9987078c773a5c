package winnow.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.codec.Since;

/**
 * Objects on their way into the stores. They are encoded once for all three copies, by the thread
 * that made them, and a batch that waits for its answer is one array to the garbage collector.
 *
 * @param originalVersions one for each object, or none
 */
public record PackedItems(byte[] bytes, @Since(5) long[] originalVersions) {
  public static PackedItems of(List<BulkCalls.Item> items) {
    Builder packed = new Builder();
    items.forEach(packed::add);
    return packed.build();
  }

  public void forEach(Consumer<BulkCalls.Item> receiver) {
    Decoder in = new Decoder(bytes);
    long id = 0;
    for (int i = 0; in.remaining() > 0; i++) {
      id += in.signed();
      long original = i < originalVersions.length ? originalVersions[i] : 0;
      receiver.accept(new BulkCalls.Item(id, in.numbers(id), in.bytes(), original));
    }
  }

  /** Gathers one batch. */
  public static final class Builder {
    private final Encoder out = new Encoder();
    private final LongArrayList originalVersions = new LongArrayList();
    private long lastId;

    public void add(BulkCalls.Item item) {
      out.signed(item.id() - lastId).numbers(item.refs(), item.id()).bytes(item.body());
      originalVersions.add(item.originalVersion());
      lastId = item.id();
    }

    public PackedItems build() {
      return new PackedItems(out.toArray(), originalVersions.toLongArray());
    }
  }
}
