package winnow.cli;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** Describes the binary forms of types as one schema version has them, a line for each type. */
final class Forms {
  static final String REQUEST = "request ";

  private final int schema;
  private final Set<Class<?>> seen = new HashSet<>();
  private final SortedSet<String> lines = new TreeSet<>();

  private Forms(int schema) {
    this.schema = schema;
  }

  /** These types, the replies of those that are requests, and all that they contain. */
  static SortedSet<String> of(Collection<Class<?>> types, int schema) {
    Forms forms = new Forms(schema);
    types.stream().filter(forms::has).forEach(forms::add);
    return forms.lines;
  }

  /** The types that {@link #of} would describe, and the basic ones that they use. */
  static Set<Class<?>> typesIn(Collection<Class<?>> types) {
    Forms forms = new Forms(Codec.SCHEMA);
    types.forEach(forms::add);
    return forms.seen;
  }

  /** The arguments that a type, or any interface above it, gives to a generic type. */
  static Stream<Class<?>> argumentsTo(Class<?> generic, Type type) {
    return switch (type) {
      case ParameterizedType given when generic.isAssignableFrom((Class<?>) given.getRawType()) ->
          given.getActualTypeArguments()[0] instanceof Class<?> argument
              ? Stream.of(argument)
              : Stream.empty();
      case Class<?> plain ->
          Stream.of(plain.getGenericInterfaces()).flatMap(parent -> argumentsTo(generic, parent));
      default -> Stream.empty();
    };
  }

  /** How the line of this request begins. */
  static String request(RequestId id) {
    return REQUEST + "%016x".formatted(id.value());
  }

  private String add(Type type) {
    if (type instanceof ParameterizedType list) {
      return "List<" + add(list.getActualTypeArguments()[0]) + ">";
    }
    Class<?> plain = (Class<?>) type;
    String name = plain.getTypeName().replaceFirst(".*\\.", "").replace('$', '.');
    if (seen.add(plain) && (plain.isRecord() || plain.isEnum() || plain.isSealed())) {
      lines.add(parts(plain).collect(Collectors.joining(", ", name + "(", ")")));
      RequestId id = plain.getAnnotation(RequestId.class);
      if (id != null) {
        String reply = add(argumentsTo(Request.class, plain).findFirst().orElseThrow());
        lines.add("%s %s gives %s".formatted(request(id), name, reply));
      }
    }
    return name;
  }

  private Stream<String> parts(Class<?> type) {
    if (type.isRecord()) {
      return Stream.of(type.getRecordComponents())
          .filter(this::has)
          .map(part -> add(part.getGenericType()) + " " + part.getName());
    }
    if (type.isEnum()) {
      List<Field> constants = Stream.of(type.getFields()).filter(Field::isEnumConstant).toList();
      return constants.stream()
          .filter(this::has)
          .map(it -> constants.indexOf(it) + "=" + it.getName());
    }
    return members(type)
        .filter(this::has)
        .map(it -> it.getAnnotation(Tag.class).value() + "=" + add(it))
        .sorted();
  }

  private static Stream<Class<?>> members(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(Forms::members)
        : Stream.of(type);
  }

  private boolean has(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= schema;
  }
}
