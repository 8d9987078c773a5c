package winnow.model.codec;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A member of a sealed type: its tag, then the record. */
final class SealedCodec implements Codec<Object> {
  private record Variant(long tag, Codec<Object> codec) {}

  private final Class<?> type;
  private final Map<Class<?>, Variant> byClass = new HashMap<>();
  private final Long2ObjectMap<Variant> byTag = new Long2ObjectOpenHashMap<>();

  SealedCodec(Class<?> type) {
    this.type = type;
    register(type);
  }

  private void register(Class<?> member) {
    if (member.isSealed()) {
      Arrays.stream(member.getPermittedSubclasses()).forEach(this::register);
      return;
    }
    Tag tag =
        Objects.requireNonNull(member.getAnnotation(Tag.class), () -> member + " has no @Tag");
    Variant variant = new Variant(tag.value(), Codecs.of(member));
    byClass.put(member, variant);
    if (byTag.put(variant.tag(), variant) != null) {
      throw new IllegalArgumentException("tag " + tag.value() + " is used twice in " + type);
    }
  }

  @Override
  public void write(Encoder out, Object value) {
    Variant variant = Objects.requireNonNull(byClass.get(value.getClass()));
    variant.codec().write(out.number(variant.tag()), value);
  }

  @Override
  public Object read(Decoder in) {
    long tag = in.number();
    Variant variant = byTag.get(tag);
    if (variant == null) {
      throw new Malformed("this version knows no " + type.getSimpleName() + " with tag " + tag);
    }
    return variant.codec().read(in);
  }
}
