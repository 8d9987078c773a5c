package winnow.model.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;

/** A record: its components in order. */
final class RecordCodec implements Codec<Object> {
  /** Every type reads zero bytes as its zero or empty value. */
  private static final byte[] ZEROS = new byte[64];

  private final Constructor<?> constructor;
  private final Method[] accessors;
  private final List<Codec<Object>> codecs;
  private final int[] since;

  RecordCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    accessors = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    codecs = Arrays.stream(components).map(part -> Codecs.of(part.getGenericType())).toList();
    since =
        Arrays.stream(components)
            .map(part -> part.getAnnotation(Since.class))
            .mapToInt(added -> added == null ? 1 : added.value())
            .toArray();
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
    try {
      for (int i = 0; i < accessors.length; i++) {
        codecs.get(i).write(out, accessors[i].invoke(value));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + value.getClass(), e);
    }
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
