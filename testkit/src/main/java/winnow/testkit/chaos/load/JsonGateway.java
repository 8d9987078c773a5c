package winnow.testkit.chaos.load;

import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import winnow.testkit.TestCluster;
import winnow.v1.Failure;

/**
 * HTTP/1.1 and JSON, for the calls that are POSTs. A reply that breaks the documented mapping is
 * returned as a failure with no name, for which the checker accepts no cause.
 */
final class JsonGateway implements Gateway {
  private final URI url;
  private final String token;
  private final HttpClient http;

  JsonGateway(URI url, TestCluster.Access access) {
    this.url = url;
    this.token = access.token();
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    Path authority = access.authority();
    http = (authority == null ? builder : builder.sslContext(trusting(authority))).build();
  }

  @Override
  public <Q extends Message> Message send(
      MethodDescriptor<Q, ? extends Message> method, Q request, Duration deadline) {
    String name = Objects.requireNonNull(method.getBareMethodName());
    var post =
        HttpRequest.newBuilder(
                url.resolve("/v1/" + CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_HYPHEN, name)))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(request)))
            .build();
    var answer = http.sendAsync(post, HttpResponse.BodyHandlers.ofByteArray());
    try {
      var response = Objects.requireNonNull(Uninterruptibles.getUninterruptibly(answer, deadline));
      var replies = (MethodDescriptor.PrototypeMarshaller<?>) method.getResponseMarshaller();
      return decode(
          response.statusCode(),
          response.body(),
          (Message) Objects.requireNonNull(replies.getMessagePrototype()));
    } catch (ExecutionException | TimeoutException e) {
      answer.cancel(true);
      return Gateway.noAnswer(e.toString());
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  static Message decode(int status, byte[] body, Message prototype) {
    String flaw = "the status does not go with the error";
    try {
      Message reply = Json.read(body, status == 200 ? prototype : Failure.getDefaultInstance());
      if (!(reply instanceof Failure failure) || status == statusOf(failure.getError())) {
        return reply;
      }
    } catch (IOException | IllegalArgumentException e) {
      flaw = e.toString();
    }
    String text = Ascii.truncate(new String(body, StandardCharsets.UTF_8), 200, "...");
    return Failure.newBuilder().setMessage("HTTP %d %s: %s".formatted(status, text, flaw)).build();
  }

  private static int statusOf(Failure.Error error) {
    return switch (error) {
      case INVALID -> 400;
      case UNAUTHENTICATED -> 401;
      case FORBIDDEN -> 403;
      case CONFLICT, DANGLING_REFERENCE, RECLAIMED -> 409;
      case SNAPSHOT_TOO_OLD, EXPIRED -> 410;
      case TOO_LARGE -> 413;
      case UNAVAILABLE -> 503;
      case ERROR_UNSPECIFIED, UNRECOGNIZED -> 0;
    };
  }

  private static SSLContext trusting(Path authority) {
    try (var pem = Files.newInputStream(authority)) {
      var roots = KeyStore.getInstance(KeyStore.getDefaultType());
      roots.load(null, null);
      roots.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(roots);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot read " + authority + ": " + e, e);
    }
  }
}
