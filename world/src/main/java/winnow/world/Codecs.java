package winnow.world;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.stream.Stream;
import winnow.model.codec.Codec;
import winnow.model.message.Request;

/** The codecs of a request and of the reply that its declaration promises. */
final class Codecs {
  private static final ClassValue<Codec<?>> REPLIES =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> request) {
          return Codec.of(replyTypes(request).findFirst().orElseThrow());
        }
      };

  private Codecs() {}

  @SuppressWarnings("unchecked") // The codec is that of the request's own class.
  static <R> Codec<Request<R>> ofRequest(Request<R> request) {
    return (Codec<Request<R>>) (Codec<?>) Codec.of(request.getClass());
  }

  @SuppressWarnings("unchecked") // R was read from the request's declaration.
  static <R> Codec<R> ofReply(Request<R> request) {
    return (Codec<R>) REPLIES.get(request.getClass());
  }

  private static Stream<Class<?>> replyTypes(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Request.class.isAssignableFrom((Class<?>) generic.getRawType())
          ? Stream.of((Class<?>) generic.getActualTypeArguments()[0])
          : Stream.empty();
    }
    return Stream.of(((Class<?>) type).getGenericInterfaces()).flatMap(Codecs::replyTypes);
  }
}
