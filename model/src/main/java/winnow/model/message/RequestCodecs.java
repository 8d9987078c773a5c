package winnow.model.message;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.stream.Stream;
import winnow.model.codec.Codec;

/** The codecs of one class of request, and of the reply that its declaration promises. */
public record RequestCodecs(Codec<Object> request, Codec<Object> reply) {
  private static final ClassValue<RequestCodecs> KNOWN =
      new ClassValue<>() {
        @Override
        protected RequestCodecs computeValue(Class<?> type) {
          return new RequestCodecs(codec(type), codec(replyTypes(type).findFirst().orElseThrow()));
        }
      };

  /**
   * Whether only collectors send and answer this request. All collectors run one release, so its
   * form and meaning may change freely. Stores take part in a rebuild.
   */
  public static boolean isAmongCollectors(Class<?> request) {
    String name = request.getPackageName();
    return name.startsWith("winnow.collector.") && !name.equals("winnow.collector.rebuild");
  }

  public static RequestCodecs of(Class<?> request) {
    return KNOWN.get(request);
  }

  @SuppressWarnings("unchecked") // Each codec is only ever handed values of its own class.
  private static Codec<Object> codec(Class<?> type) {
    return (Codec<Object>) Codec.of(type);
  }

  private static Stream<Class<?>> replyTypes(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Request.class.isAssignableFrom((Class<?>) generic.getRawType())
          ? Stream.of((Class<?>) generic.getActualTypeArguments()[0])
          : Stream.empty();
    }
    return Stream.of(((Class<?>) type).getGenericInterfaces()).flatMap(RequestCodecs::replyTypes);
  }
}
