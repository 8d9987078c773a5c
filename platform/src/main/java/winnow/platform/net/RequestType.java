package winnow.platform.net;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import winnow.model.codec.Codec;
import winnow.model.message.RequestCodecs;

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
          RequestCodecs codecs = RequestCodecs.of(type);
          return new RequestType(
              Hashing.sha256().hashString(type.getName(), StandardCharsets.UTF_8).asLong(),
              type.getSimpleName(),
              codecs.request(),
              codecs.reply());
        }
      };

  static RequestType of(Class<?> type) {
    return KNOWN.get(type);
  }
}
