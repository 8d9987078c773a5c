package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.Operator;
import winnow.v1.NamedToken;

@ExtendWith(SharedCluster.Resolver.class)
class TokenImportTest {
  @TempDir Path scratch;
  private final SharedCluster cluster;

  TokenImportTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void aNewerListRevokesWhatAnEarlierOneAdded() throws IOException {
    assertThat(importList("fired", "fired", "").exitCode()).isZero();
    assertThat(listed("fired").getRevokedAt()).isZero();

    SharedCluster.Output second = importList("fired", "fired", ", \"revokedAt\": \"5\"");

    assertThat(second.exitCode()).isZero();
    assertThat(listed("fired").getRevokedAt()).isPositive();
    assertThat(importList("fired", "fired", "").exitCode()).as("the earlier list again").isOne();
    assertThat(listed("fired").getRevokedAt()).isPositive();
  }

  @Test
  void aTokenWhoseNameHasPassedToARevokedOneIsNamed() throws IOException {
    assertThat(importList("rotated", "first", "").exitCode()).isZero();

    SharedCluster.Output second = importList("rotated", "second", ", \"revokedAt\": \"5\"");

    assertThat(second.exitCode()).isOne();
    assertThat(second.err()).contains("'rotated' is STILL VALID");
  }

  private SharedCluster.Output importList(String name, String text, String state)
      throws IOException {
    String list =
        "{\"tokens\": [{\"name\": \"%s\", \"role\": \"reader\", \"sha256\": \"%s\"%s}]}"
            .formatted(name, Operator.sha256Of(text), state);
    return cluster.winnow("token", "import", Files.writeString(scratch.resolve("list"), list));
  }

  private NamedToken listed(String name) {
    return cluster.client.operator().listTokens().getTokensList().stream()
        .filter(token -> token.getName().equals(name))
        .findAny()
        .orElseThrow();
  }
}
