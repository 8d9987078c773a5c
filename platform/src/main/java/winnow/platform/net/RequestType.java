package winnow.platform.net;

import com.google.common.hash.Hashing;
import com.google.common.reflect.TypeToken;
import java.nio.charset.StandardCharsets;
import winnow.model.codec.Codec;
import winnow.model.message.Request;

/**
 * How one class of request, and its reply, travel.
 *
 * @param id a hash of the class's name, so renaming a request changes the protocol
 */
record RequestType(long id, String name, Codec<Object> request, Codec<Object> reply) {
  private static final ClassValue<RequestType> KNOWN =
      new ClassValue<>() {
        @Override
        protected RequestType computeValue(Class<?> type) {
          Class<?> reply =
              TypeToken.of(type).resolveType(Request.class.getTypeParameters()[0]).getRawType();
          return new RequestType(
              Hashing.sha256().hashString(type.getName(), StandardCharsets.UTF_8).asLong(),
              type.getSimpleName(),
              codec(type),
              codec(reply));
        }
      };

  static RequestType of(Class<?> type) {
    return KNOWN.get(type);
  }

  @SuppressWarnings("unchecked") // Each codec is only ever handed values of its own class.
  private static Codec<Object> codec(Class<?> type) {
    return (Codec<Object>) Codec.of(type);
  }
}
