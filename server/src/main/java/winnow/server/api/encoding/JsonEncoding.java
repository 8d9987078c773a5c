package winnow.server.api.encoding;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.stream.StreamMessage;
import java.io.BufferedOutputStream;
import winnow.server.api.Budget;
import winnow.server.api.Rejection;
import winnow.v1.ReadReply;

/** HTTP with protobuf's JSON mapping. It serves every Content-Type but the other encodings'. */
public record JsonEncoding() implements Encoding {
  private static final long OBJECT_BYTES = 100;

  @Override
  public int maxRequestBytes() {
    return 128 << 20;
  }

  @Override
  public Message decode(byte[] body, Message prototype) {
    return JsonReader.read(body, prototype);
  }

  @Override
  public HttpResponse reply(Message reply, Budget.Share share) {
    byte[] text;
    if (reply.getSerializedSize() > Budget.BULKY_BYTES) {
      long length = JsonWriter.length(reply);
      if (reply instanceof ReadReply read && isFarLongerAsText(read, length)) {
        return inPieces(read, length, share);
      }
      charge(share, length);
      text = JsonWriter.write(reply, Math.toIntExact(length));
    } else {
      text = JsonWriter.write(reply);
      charge(share, text.length);
    }
    return HttpResponse.of(HttpStatus.OK, MediaType.JSON, text);
  }

  /** A reference takes up to 22 bytes of text. The budget has room for a sixteenth more than 8. */
  private static boolean isFarLongerAsText(ReadReply read, long length) {
    return chargeFor(length) > bytesInMemory(read) / 16 * 17;
  }

  /** Holds the message instead of its text, which is written as fast as the client takes it. */
  private static HttpResponse inPieces(ReadReply read, long length, Budget.Share share) {
    share.holdInstead(bytesInMemory(read) + Budget.BULKY_BYTES);
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .contentType(MediaType.JSON)
            .contentLength(length)
            .build(),
        StreamMessage.fromOutputStream(
            out -> JsonWriter.write(read, new BufferedOutputStream(out, Budget.BULKY_BYTES)),
            Thread::startVirtualThread));
  }

  private static long bytesInMemory(ReadReply read) {
    return read.getSerializedSize() + OBJECT_BYTES * read.getObjectsCount();
  }

  private static long chargeFor(long length) {
    return length * 3 / 4;
  }

  /** The budget has room for base64's extra third, so the same bodies fit in either encoding. */
  private static void charge(Budget.Share share, long length) {
    share.holdInstead(chargeFor(length));
  }

  @Override
  public HttpResponse refuse(Rejection rejection) {
    return rejection.asHttp(MediaType.JSON, JsonWriter.write(rejection.failure()));
  }
}
