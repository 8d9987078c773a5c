package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import winnow.cli.SharedCluster;

@ExtendWith(SharedCluster.Resolver.class)
class ExamplesTest {
  private static final String SYSTEM_PYTHON = "/usr/bin/python3";

  private final SharedCluster cluster;
  @TempDir Path generated;

  ExamplesTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void theJavaExampleNeedsNoModuleButTheClient() throws Exception {
    Path modules = Path.of("..").toRealPath();
    String classPath =
        Splitter.on(':')
            .splitToStream(System.getProperty("java.class.path"))
            .filter(
                entry ->
                    !Path.of(entry).startsWith(modules)
                        || Path.of(entry).startsWith(modules.resolve("client")))
            .collect(Collectors.joining(":"));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

    assertThat(run(java, "-cp", classPath, "../examples/java/Documents.java", gateway()))
        .contains("is reachable from the root", "Its attachment has 10000000 bytes");
  }

  @Test
  void thePythonExampleWorksWithTheStockLibrary() throws Exception {
    SharedCluster.needs(
        SharedCluster.onPath("grpc_python_plugin").isPresent()
            && Files.exists(Path.of(SYSTEM_PYTHON))
            && new ProcessBuilder(SYSTEM_PYTHON, "-c", "import grpc, google.protobuf")
                    .start()
                    .waitFor()
                == 0,
        "protobuf-compiler-grpc, python3-grpcio and python3-protobuf");
    run("../examples/python/generate", generated.toString());

    assertThat(
            run(
                SYSTEM_PYTHON,
                "../examples/python/documents.py",
                URI.create(gateway()).getAuthority()))
        .contains("says Hello", "DANGLING_REFERENCE [" + (1L << 62) + "]");
  }

  private String gateway() {
    return cluster.file.gateways().getFirst();
  }

  private String run(String... command) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("WINNOW_TOKEN", cluster.file.applicationToken());
    builder.environment().put("PYTHONPATH", generated.toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
