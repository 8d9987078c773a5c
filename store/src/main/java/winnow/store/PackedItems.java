package winnow.store;

import java.util.List;
import java.util.function.Consumer;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * Objects on their way into the stores. They are encoded once for all three copies, by the thread
 * that made them, and a batch that waits for its answer is one array to the garbage collector.
 */
public record PackedItems(byte[] bytes) {
  public static PackedItems of(List<BulkCalls.Item> items) {
    Builder packed = new Builder();
    items.forEach(packed::add);
    return packed.build();
  }

  public void forEach(Consumer<BulkCalls.Item> receiver) {
    Decoder in = new Decoder(bytes);
    for (long id = 0; in.remaining() > 0; ) {
      id += in.signed();
      receiver.accept(new BulkCalls.Item(id, in.numbers(id), in.bytes()));
    }
  }

  /** Gathers one batch. */
  public static final class Builder {
    private final Encoder out = new Encoder();
    private long lastId;

    public void add(BulkCalls.Item item) {
      out.signed(item.id() - lastId).numbers(item.refs(), item.id()).bytes(item.body());
      lastId = item.id();
    }

    public PackedItems build() {
      return new PackedItems(out.toArray());
    }
  }
}
