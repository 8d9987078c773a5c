package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cli.SharedCluster.Output;
import winnow.testkit.TestCluster;
import winnow.v1.StatusReply;

class UsedDatabaseTest {
  @Test
  void benchAndChaosLeaveADatabaseWithCommitsAlone(@TempDir Path folder) {
    try (TestCluster cluster = TestCluster.throwaway(folder, TestCluster.smallest())) {
      cluster.client().operator().setSweepLimit(1234);
      assertThat(cluster.isUnused()).isTrue();
      cluster.client().update(it -> it.write(0, List.of(), ByteString.copyFromUtf8("mine")));
      String url = "--url=" + cluster.access().gateways().getFirst();
      String token = "--token=" + cluster.access().token();
      String dir = "--dir=" + cluster.local().dir();
      Path record = folder.resolve("record");
      StatusReply before = cluster.client().status();

      for (Output refused :
          List.of(
              bench(dir),
              bench(url, token),
              SharedCluster.command("chaos", url, token, "--duration=0s", "--record", record))) {
        assertThat(refused.exitCode()).isOne();
        assertThat(refused.err()).contains("this database has been used");
      }

      StatusReply after = cluster.client().status();
      assertThat(after.getCommits()).isEqualTo(before.getCommits());
      assertThat(after.getSweepLimitText()).isEqualTo(before.getSweepLimitText());
      assertThat(record).doesNotExist();

      cluster.client().operator().setGrace(Duration.ofSeconds(1));
      Output told = bench(dir, "--even-if-used");
      assertThat(told.exitCode()).as(told.err()).isZero();
    }
  }

  private static Output bench(String... where) {
    String toy =
        "bench editorial --objects=2000 --rate=50 --connections=2 --warm-up=0s --duration=1s --no-audit";
    return SharedCluster.command(
        Stream.concat(Stream.of(toy.split(" ", -1)), Stream.of(where)).toArray());
  }
}
