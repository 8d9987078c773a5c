package winnow.platform.net;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.message.Request;
import winnow.model.message.RequestCodecs;
import winnow.model.message.RequestId;
import winnow.runtime.Addressing;

/**
 * How one class of request, and its reply, travel.
 *
 * @param id its {@link RequestId}. A test's request may have none, and gets a hash of its name. One
 *     among collectors has another id in each schema
 * @param request the codec of an {@link Addressed} request
 */
record RequestType(long id, String name, Codec<Object> request, Codec<Object> reply) {
  /** A request as it travels. */
  record Addressed(Addressing.Envelope envelope, Request<?> request) {}

  private static final Codec<Addressing.Envelope> ENVELOPE = Codec.of(Addressing.Envelope.class);
  private static final ClassValue<RequestType> KNOWN =
      new ClassValue<>() {
        @Override
        protected RequestType computeValue(Class<?> type) {
          RequestCodecs codecs = RequestCodecs.of(type);
          RequestId given = type.getAnnotation(RequestId.class);
          return new RequestType(
              given != null
                  ? given.value() + (RequestCodecs.isAmongCollectors(type) ? Codec.SCHEMA : 0)
                  : Hashing.sha256().hashString(type.getName(), StandardCharsets.UTF_8).asLong(),
              type.getSimpleName(),
              addressed(codecs.request()),
              codecs.reply());
        }
      };

  private static Codec<Object> addressed(Codec<Object> bare) {
    return new Codec<>() {
      @Override
      public void write(Encoder out, Object value) {
        Addressed addressed = (Addressed) value;
        ENVELOPE.write(out, addressed.envelope());
        bare.write(out, addressed.request());
      }

      @Override
      public Object read(Decoder in) {
        return new Addressed(ENVELOPE.read(in), (Request<?>) bare.read(in));
      }
    };
  }

  static RequestType of(Class<?> type) {
    return KNOWN.get(type);
  }
}
