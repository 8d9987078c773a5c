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
  public HttpResponse reply(Message reply) {
    return HttpResponse.of(HttpStatus.OK, MediaType.JSON, JsonWriter.write(reply));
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
