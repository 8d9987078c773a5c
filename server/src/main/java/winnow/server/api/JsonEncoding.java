package winnow.server.api;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import winnow.v1.Failure;

/** HTTP with protobuf's JSON mapping. The request's Content-Type is ignored. */
record JsonEncoding() implements Encoding {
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
      charge(share, length);
      text = JsonWriter.write(reply, Math.toIntExact(length));
    } else {
      text = JsonWriter.write(reply);
      charge(share, text.length);
    }
    return HttpResponse.of(HttpStatus.OK, MediaType.JSON, text);
  }

  /** The budget has room for base64's extra third, so the same bodies fit in either encoding. */
  private static void charge(Budget.Share share, long length) {
    share.holdInstead(length * 3 / 4);
  }

  @Override
  public HttpResponse refuse(Rejection rejection) {
    var headers = ResponseHeaders.builder(rejection.status()).contentType(MediaType.JSON);
    if (rejection.failure().getError() == Failure.Error.UNAUTHENTICATED) {
      headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return HttpResponse.of(headers.build(), HttpData.wrap(JsonWriter.write(rejection.failure())));
  }
}
