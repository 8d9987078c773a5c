package winnow.server.api.encoding;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import java.io.IOException;
import winnow.server.api.Budget;
import winnow.server.api.Rejection;

/** The JSON calls' paths and statuses, with binary messages. It needs neither HTTP/2 nor gRPC. */
public record ProtobufEncoding() implements Encoding {
  public static final String CONTENT_TYPE = "application/vnd.winnow.protobuf";
  static final int MAX_REQUEST_BYTES = 48 << 20;

  private static final MediaType MEDIA_TYPE = MediaType.parse(CONTENT_TYPE);

  @Override
  public int maxRequestBytes() {
    return MAX_REQUEST_BYTES;
  }

  @Override
  public Message decode(byte[] body, Message prototype) {
    return parse(body, 0, prototype);
  }

  @Override
  public HttpResponse reply(Message reply, Budget.Share share) {
    return HttpResponse.of(HttpStatus.OK, MEDIA_TYPE, reply.toByteArray());
  }

  @Override
  public HttpResponse refuse(Rejection rejection) {
    return rejection.asHttp(MEDIA_TYPE, rejection.failure().toByteArray());
  }

  /** Reads the message that fills {@code body} from {@code start} on. */
  static Message parse(byte[] body, int start, Message prototype) {
    int length = body.length - start;
    try {
      if (length > 2 * MAX_MESSAGES) {
        countMessages(CodedInputStream.newInstance(body, start, length), prototype);
      }
      return DiscardUnknownFieldsParser.wrap(prototype.getParserForType())
          .parseFrom(body, start, length);
    } catch (IOException e) {
      throw Rejection.invalid(
          "the message is not a "
              + prototype.getDescriptorForType().getName()
              + ": "
              + e.getMessage());
    }
  }

  private static void countMessages(CodedInputStream in, Message prototype) throws IOException {
    int messages = 0;
    for (int tag = in.readTag(); tag != 0 && in.skipField(tag); tag = in.readTag()) {
      FieldDescriptor field =
          prototype.getDescriptorForType().findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && ++messages > MAX_MESSAGES) {
        throw Encoding.tooManyMessages();
      }
    }
  }
}
