package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import winnow.client.WinnowClient;
import winnow.server.local.ClusterFile;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;

/** One cluster of real processes for the tests of the public interface. Each leaves it healthy. */
public final class SharedCluster implements AutoCloseable {
  /** Hands the cluster to test classes' constructors, and stops it after the last of them. */
  public static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == SharedCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(SharedCluster.class, _ -> new SharedCluster());
    }
  }

  public record Output(int exitCode, String out, String err) {}

  public final TestCluster nodes =
      TestCluster.throwaway(
          Path.of(System.getProperty("java.io.tmpdir")),
          new LocalCluster.Options().port(0).partitions(4).stores(4));
  public final ClusterFile file = nodes.local().file();
  public final WinnowClient client = nodes.client();

  /** Outside CI, a test that needs something which this machine lacks is skipped. */
  public static void needs(boolean present, String what) {
    if (System.getenv("CI") != null) {
      assertThat(present).as("CI has %s", what).isTrue();
    }
    assumeTrue(present, "needs " + what);
  }

  public static Optional<Path> onPath(String program) {
    return Splitter.on(':')
        .splitToStream(System.getenv("PATH"))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Runs a command with --dir. */
  public Output winnow(Object... words) {
    return command(
        Stream.concat(Stream.of(words), Stream.of("--dir", nodes.local().dir())).toArray());
  }

  public static Output command(Object... words) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(Stream.of(words).map(Object::toString).toArray(String[]::new));
    return new Output(exitCode, out.toString(), err.toString());
  }

  /**
   * Makes a JSON call with the operator's token, and returns the reply or the error. It repeats one
   * that has no verdict, as a client must.
   */
  public String post(String call, String json) {
    String[] reply = {""};
    await(
        call + " is answered",
        () -> {
          reply[0] = postOnce(call, json);
          return !reply[0].contains("UNAVAILABLE");
        });
    return reply[0];
  }

  private String postOnce(String call, String json) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(file.gateways().getFirst() + "/v1/" + call))
            .header("Authorization", "Bearer " + file.token())
            .POST(HttpRequest.BodyPublishers.ofString(json))
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
    }
  }

  /** Links a folder with one document of 5 bytes under the root, and returns the folder. */
  public long publish() {
    return client
        .transact(
            transaction -> {
              long document = transaction.create(List.of(), ByteString.copyFromUtf8("hello"));
              long folder = transaction.create(List.of(document), ByteString.EMPTY);
              transaction.link(0, folder);
              return folder;
            })
        .value();
  }

  public long detach(long folder) {
    return client.update(transaction -> transaction.unlink(0, folder));
  }

  public static void await(String what, BooleanSupplier condition) {
    Time.await(Duration.ofMinutes(2), () -> "still waiting until " + what, condition);
  }

  @Override
  public void close() {
    nodes.close();
  }
}
