package winnow.server.api;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.CancellationException;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import org.jspecify.annotations.Nullable;
import winnow.server.api.encoding.JsonWriter;
import winnow.v1.Failure;

/** Gives the failures that the HTTP server finds by itself the API's form too. */
final class ErrorPages implements ServerErrorHandler {
  @Override
  public HttpResponse onServiceException(ServiceRequestContext context, Throwable thrown) {
    Rejection rejection =
        switch (Exceptions.peel(thrown)) {
          case HttpStatusException refused -> broken(refused.httpStatus(), null);
          case CancellationException _ -> Rejection.unavailable("the call took too long");
          case Throwable other when Exceptions.isStreamCancelling(other) ->
              Rejection.unavailable("the connection was lost");
          case Throwable other -> Rejection.of(other);
        };
    return CallService.encodingOf(context.request().headers()).refuse(rejection);
  }

  @Override
  public AggregatedHttpResponse renderStatus(
      @Nullable ServiceRequestContext context,
      ServiceConfig config,
      @Nullable RequestHeaders headers,
      HttpStatus status,
      @Nullable String description,
      @Nullable Throwable cause) {
    return AggregatedHttpResponse.of(
        status, MediaType.JSON, JsonWriter.write(broken(status, description).failure()));
  }

  private static Rejection broken(HttpStatus status, @Nullable String description) {
    String cause = description == null ? status.reasonPhrase() : description;
    return status.isServerError()
        ? Rejection.unavailable(cause)
        : new Rejection(Failure.Error.INVALID, "bad HTTP request: " + cause, status);
  }
}
