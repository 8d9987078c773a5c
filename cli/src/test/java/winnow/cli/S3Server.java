package winnow.cli;

import static winnow.cli.SharedCluster.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import winnow.backup.storage.BucketAddress;
import winnow.backup.storage.BucketStorage;
import winnow.backup.storage.Patience;
import winnow.platform.net.FreePorts;

/**
 * MinIO on loopback, with made-up keys. This JVM and the programs that get {@link #CLIENT} use
 * those keys, and never ask a metadata service for others.
 */
final class S3Server implements AutoCloseable {
  static final String USER = "made-up-user";
  static final String PASSWORD = "made-up-password";
  static final Map<String, String> CLIENT =
      Map.of(
          "AWS_ACCESS_KEY_ID", USER,
          "AWS_SECRET_ACCESS_KEY", PASSWORD,
          "AWS_EC2_METADATA_DISABLED", "true");

  final int port;
  final URI endpoint;
  final S3Client admin;

  private final Path folder;
  private Process process;

  S3Server(Path folder) {
    SharedCluster.needs(SharedCluster.onPath("minio").isPresent(), "minio");
    System.setProperty("aws.accessKeyId", USER);
    System.setProperty("aws.secretAccessKey", PASSWORD);
    System.setProperty("aws.disableEc2Metadata", "true");
    this.folder = folder;
    port = FreePorts.reserve(folder, 1);
    endpoint = URI.create("http://127.0.0.1:" + port);
    admin =
        S3Client.builder()
            .endpointOverride(endpoint)
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .build();
    start();
  }

  /** Returns its URL, with a prefix. */
  String newBucket(String name) {
    admin.createBucket(it -> it.bucket(name));
    return "s3://" + name + "/site one/";
  }

  BucketStorage storage(String url) {
    return storage(url, endpoint);
  }

  /** It waits out no outage. */
  static BucketStorage storage(String url, URI endpoint) {
    return new BucketStorage(
        BucketAddress.parse(url), Optional.of(endpoint), new Patience(Duration.ZERO, _ -> {}));
  }

  void start() {
    var server =
        new ProcessBuilder(
                "minio",
                "server",
                folder.resolve("data").toString(),
                "--address",
                "127.0.0.1:" + port,
                "--certs-dir",
                folder.resolve("certs").toString(),
                "--quiet")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("minio.out").toFile()));
    server
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                USER,
                "MINIO_ROOT_PASSWORD",
                PASSWORD,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    try {
      process = server.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    await("the S3 server answers", this::answers);
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    admin.close();
    kill();
  }

  private boolean answers() {
    try {
      return admin.listBuckets().sdkHttpResponse().isSuccessful();
    } catch (SdkException _) {
      return false;
    }
  }
}
