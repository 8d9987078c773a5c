package winnow.server.api;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** A real nginx with the manual's settings, on free ports, in front of two gateways. */
final class Nginx implements AutoCloseable {
  private static final String AROUND =
      """
      daemon off; master_process off; pid nginx.pid;
      events {}
      http {
        access_log off;
        client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
        uwsgi_temp_path uwsgi; scgi_temp_path scgi;
        SETTINGS
      }
      """;

  final String grpcUrl;
  final String jsonUrl;
  private final Process process;

  /** {@code edit} changes the settings. */
  Nginx(Path folder, TestGateway first, TestGateway second, UnaryOperator<String> edit)
      throws IOException, InterruptedException {
    String settings = edit.apply(Files.readString(Path.of("../examples/nginx.conf")));
    try (ServerSocket grpc = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket json = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      grpcUrl = "http://127.0.0.1:" + grpc.getLocalPort();
      jsonUrl = "http://127.0.0.1:" + json.getLocalPort();
      settings =
          settings
              .replace(":7400;", ":" + first.server.port() + ";")
              .replace(":7401;", ":" + second.server.port() + ";")
              .replace(":7480 ", ":" + grpc.getLocalPort() + " ")
              .replace(":7481;", ":" + json.getLocalPort() + ";");
    }
    Path file =
        Files.writeString(folder.resolve("nginx.conf"), AROUND.replace("SETTINGS", settings));
    Path log = folder.resolve("nginx.log");
    process =
        new ProcessBuilder("nginx", "-p", folder.toString(), "-c", file.toString(), "-e", "stderr")
            .redirectError(log.toFile())
            .start();
    Polling.await(
        "nginx listens", () -> !process.isAlive() || Files.exists(folder.resolve("nginx.pid")));
    if (!process.isAlive()) {
      throw new IOException(Files.readString(log));
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
