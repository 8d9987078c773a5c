package winnow.model.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A record: its components in order. */
final class RecordCodec implements Codec<Object> {
  /** Every type reads zero bytes as its zero or empty value. */
  private static final byte[] ZEROS = new byte[64];

  private final Constructor<?> constructor;
  private final Method[] accessors;
  private final List<Codec<Object>> codecs;
  private final int[] since;
  private final int typeSince;

  RecordCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    accessors = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    codecs = Arrays.stream(components).map(part -> Codecs.of(part.getGenericType())).toList();
    since = Arrays.stream(components).mapToInt(Codecs::since).toArray();
    typeSince = Codecs.since(type);
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
    Method.setAccessible(accessors, true);
  }

  @Override
  public void write(Encoder out, Object value) {
    int schema = out.schema();
    if (typeSince > schema) {
      throw new NeedsNewerSchema(constructor.getName(), typeSince, schema);
    }
    try {
      for (int i = 0; i < accessors.length; i++) {
        Object component = accessors[i].invoke(value);
        if (since[i] <= schema) {
          codecs.get(i).write(out, component);
        } else if (!isEmpty(codecs.get(i), component)) {
          throw new NeedsNewerSchema(
              constructor.getName() + "." + accessors[i].getName(), since[i], schema);
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + value.getClass(), e);
    }
  }

  private static boolean isEmpty(Codec<Object> codec, Object component) {
    byte[] bytes = codec.encodeVersioned(component, Codec.SCHEMA);
    return IntStream.range(1, bytes.length).allMatch(i -> bytes[i] == 0);
  }

  @Override
  public Object read(Decoder in) {
    Object[] values = new Object[accessors.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = codecs.get(i).read(since[i] <= in.schema() ? in : new Decoder(ZEROS));
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new Malformed("not a valid " + constructor.getName() + ": " + e.getCause());
    }
  }
}
