package winnow.model.codec;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.model.IdSet;

/**
 * Chooses the codec for each kind of type. Codecs that wrap others are records, because the JIT
 * takes a constant record's fields as constants too.
 */
final class Codecs {
  private static final ClassValue<Codec<Object>> DERIVED =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          return derive(type);
        }
      };

  private static final Map<Class<?>, Codec<Object>> BASIC =
      Map.of(
          long.class, codec(Long.class, Encoder::number, Decoder::number),
          int.class,
              codec(Integer.class, (out, value) -> out.signed(value), in -> (int) in.signed()),
          boolean.class,
              codec(
                  Boolean.class, (out, value) -> out.number(value ? 1 : 0), in -> in.number() != 0),
          String.class,
              codec(
                  String.class,
                  (out, text) -> out.bytes(text.getBytes(StandardCharsets.UTF_8)),
                  in -> new String(in.bytes(), StandardCharsets.UTF_8)),
          byte[].class, codec(byte[].class, Encoder::bytes, Decoder::bytes),
          long[].class,
              codec(long[].class, (out, values) -> out.numbers(values, 0), in -> in.numbers(0)),
          int[].class,
              codec(
                  int[].class,
                  (out, values) -> out.numbers(Arrays.stream(values).asLongStream().toArray(), 0),
                  in -> Arrays.stream(in.numbers(0)).mapToInt(value -> (int) value).toArray()),
          IdSet.class, codec(IdSet.class, Encoder::ids, Decoder::ids));

  private Codecs() {}

  static Codec<Object> of(Type type) {
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      return new ListOf(of(generic.getActualTypeArguments()[0]));
    }
    return DERIVED.get((Class<?>) type);
  }

  static Codec<Object> of(RecordComponent component) {
    Codec<Object> codec = of(component.getGenericType());
    String name = component.getDeclaringRecord().getName() + "." + component.getName();
    return since(component) == 1 ? codec : new AddedComponent(codec, name, since(component));
  }

  /** The schema version that added a type, component or constant. */
  static int since(AnnotatedElement element) {
    Since added = element.getAnnotation(Since.class);
    return added == null ? 1 : added.value();
  }

  private static Codec<Object> derive(Class<?> type) {
    if (type.isRecord()) {
      Codec<Object> codec = RecordCompiler.compile(type);
      return since(type) == 1 ? codec : new AddedRecord(codec, type.getName(), since(type));
    }
    if (type.isEnum()) {
      return constants(type);
    }
    if (type.isSealed()) {
      return new SealedCodec(type);
    }
    return Objects.requireNonNull(BASIC.get(type), () -> type + " has no binary form");
  }

  @SuppressWarnings("EnumOrdinal") // The format is the ordinal.
  private static Codec<Object> constants(Class<?> type) {
    List<?> constants = List.of(type.getEnumConstants());
    Map<String, Field> fields =
        Arrays.stream(type.getFields()).collect(Collectors.toMap(Field::getName, field -> field));
    int[] since =
        constants.stream()
            .mapToInt(each -> since(Objects.requireNonNull(fields.get(((Enum<?>) each).name()))))
            .toArray();
    return codec(
        Object.class,
        (out, value) -> {
          int index = ((Enum<?>) value).ordinal();
          if (since[index] > out.schema()) {
            throw new NeedsNewerSchema(type.getName() + "." + value, since[index], out.schema());
          }
          out.number(index);
        },
        in -> {
          long index = in.number();
          if (index < 0 || index >= constants.size()) {
            throw new Malformed(index + " is no " + type.getSimpleName());
          }
          return constants.get((int) index);
        });
  }

  private static <T> Codec<Object> codec(
      Class<T> type, BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
    return new Simple<>(type, writer, reader);
  }

  private record Simple<T>(
      Class<T> type, BiConsumer<Encoder, T> writer, Function<Decoder, T> reader)
      implements Codec<Object> {
    @Override
    public void write(Encoder out, Object value) {
      writer.accept(out, type.cast(value));
    }

    @Override
    public Object read(Decoder in) {
      return reader.apply(in);
    }
  }

  private record ListOf(Codec<Object> item) implements Codec<Object> {
    @Override
    public void write(Encoder out, Object value) {
      List<?> items = (List<?>) value;
      out.number(items.size());
      for (Object each : items) {
        item.write(out, each);
      }
    }

    @Override
    public Object read(Decoder in) {
      int count = in.count();
      List<Object> items = new ArrayList<>(count);
      while (items.size() < count) {
        items.add(item.read(in));
      }
      return items;
    }
  }

  private record AddedRecord(Codec<Object> codec, String name, int since) implements Codec<Object> {
    @Override
    public void write(Encoder out, Object value) {
      if (since > out.schema()) {
        throw new NeedsNewerSchema(name, since, out.schema());
      }
      codec.write(out, value);
    }

    @Override
    public Object read(Decoder in) {
      return codec.read(in);
    }
  }

  private record AddedComponent(Codec<Object> codec, String name, int since)
      implements Codec<Object> {
    /** Every type reads zero bytes as its zero or empty value. */
    private static final byte[] ZEROS = new byte[64];

    @Override
    public void write(Encoder out, Object value) {
      if (since <= out.schema()) {
        codec.write(out, value);
      } else if (!isEmpty(value)) {
        throw new NeedsNewerSchema(name, since, out.schema());
      }
    }

    private boolean isEmpty(Object value) {
      byte[] bytes = codec.encodeVersioned(value, Codec.SCHEMA);
      return IntStream.range(1, bytes.length).allMatch(i -> bytes[i] == 0);
    }

    @Override
    public Object read(Decoder in) {
      return codec.read(since <= in.schema() ? in : new Decoder(ZEROS));
    }
  }
}
