package winnow.server.api.encoding;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.grpc.protocol.StatusMessageEscaper;
import io.grpc.Status.Code;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import winnow.server.api.Budget;
import winnow.server.api.Rejection;
import winnow.v1.Failure;

/**
 * Unary gRPC: one length-prefixed message each way, and the outcome in trailers. A stock gRPC
 * service would buffer and parse a message before its bytes could be charged to the {@link Budget}.
 */
public record GrpcEncoding() implements Encoding {
  public static final String CONTENT_TYPE = "application/grpc";

  /** One byte that says "compressed", and four of length. */
  public static final int PREFIX = 5;

  // Stock clients accept 8 KiB of trailers.
  private static final int MAX_FAILURE_IDS = 256;
  private static final int MAX_FAILURE_CHARS = 300;

  public static final ResponseHeaders HEADERS =
      ResponseHeaders.of(HttpStatus.OK, HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE);
  public static final HttpHeaders SUCCESS = HttpHeaders.of(GrpcHeaderNames.GRPC_STATUS, "0");

  @Override
  public int maxRequestBytes() {
    return ProtobufEncoding.MAX_REQUEST_BYTES;
  }

  @Override
  public Message decode(byte[] body, Message prototype) {
    int length = body.length - PREFIX;
    if (length < 0 || ByteBuffer.wrap(body).getInt(1) != length) {
      throw Rejection.invalid("the body is not exactly one gRPC message");
    }
    if (body[0] != 0) {
      throw Rejection.invalid("the message is compressed; turn gRPC compression off");
    }
    return ProtobufEncoding.parse(body, PREFIX, prototype);
  }

  @Override
  public HttpResponse reply(Message reply, Budget.Share share) {
    return HttpResponse.of(HEADERS, HttpData.wrap(frame(reply)), SUCCESS);
  }

  @Override
  public HttpResponse refuse(Rejection rejection) {
    return HttpResponse.of(HEADERS.toBuilder().add(trailers(rejection)).endOfStream(true).build());
  }

  public static byte[] frame(Message message) {
    int length = message.getSerializedSize();
    byte[] frame = new byte[PREFIX + length];
    ByteBuffer.wrap(frame).putInt(1, length);
    try {
      message.writeTo(CodedOutputStream.newInstance(frame, PREFIX, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame;
  }

  public static HttpHeaders trailers(Rejection rejection) {
    Failure brief = briefly(rejection);
    return HttpHeaders.builder()
        .addInt(GrpcHeaderNames.GRPC_STATUS, codeOf(rejection).value())
        .add(
            GrpcHeaderNames.GRPC_MESSAGE,
            StatusMessageEscaper.escape(brief.getError() + ": " + brief.getMessage()))
        .add("winnow-failure-bin", Base64.getEncoder().encodeToString(brief.toByteArray()))
        .build();
  }

  public static Failure briefly(Rejection rejection) {
    Failure whole = rejection.failure();
    String message = whole.getMessage();
    return whole.toBuilder()
        .clearIds()
        .clearFact()
        .setMessage(message.substring(0, Math.min(message.length(), MAX_FAILURE_CHARS)))
        .addAllIds(whole.getIdsList().stream().limit(MAX_FAILURE_IDS).toList())
        .build();
  }

  private static Code codeOf(Rejection rejection) {
    if (rejection.status().equals(HttpStatus.NOT_FOUND)) {
      return Code.UNIMPLEMENTED;
    }
    return switch (rejection.failure().getError()) {
      case INVALID -> Code.INVALID_ARGUMENT;
      case UNAUTHENTICATED -> Code.UNAUTHENTICATED;
      case FORBIDDEN -> Code.PERMISSION_DENIED;
      case CONFLICT -> Code.ABORTED;
      case DANGLING_REFERENCE, RECLAIMED, EXPIRED -> Code.FAILED_PRECONDITION;
      case SNAPSHOT_TOO_OLD -> Code.OUT_OF_RANGE;
      case TOO_LARGE -> Code.RESOURCE_EXHAUSTED;
      case UNAVAILABLE, ERROR_UNSPECIFIED, UNRECOGNIZED -> Code.UNAVAILABLE;
    };
  }
}
