package winnow.server.api.encoding;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpResponse;
import winnow.model.message.Api;
import winnow.server.api.Budget;
import winnow.server.api.Rejection;

/** How requests and replies look on the wire. All else about a call is the same for each. */
public sealed interface Encoding permits JsonEncoding, GrpcEncoding, ProtobufEncoding {
  /**
   * The most messages that a request may hold: a commit's writes and checks. An empty one takes two
   * bytes on the wire and fifty in memory, so decoders count them before they build them.
   */
  int MAX_MESSAGES = 2 * Api.MAX_WRITES;

  /** Large enough for any request that is within the limits of {@link Api}. */
  int maxRequestBytes();

  /** Fails with a {@link Rejection} and nothing else. */
  Message decode(byte[] body, Message prototype);

  /** {@code share} holds the reply's size in protobuf, and is charged if it takes much more. */
  HttpResponse reply(Message reply, Budget.Share share);

  HttpResponse refuse(Rejection rejection);

  static Rejection tooManyMessages() {
    return Rejection.tooLarge(
        "a commit may have at most %,d writes and as many checks; split it"
            .formatted(Api.MAX_WRITES));
  }
}
