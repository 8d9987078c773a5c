package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.consensus.restart.Condition;

class MemberFileTest {
  @TempDir Path folder;

  @Test
  void aFlippedBitAfterTheFormatCountsAsDamageAndGivesNoEpoch() throws IOException {
    load().setCondition(Condition.WHOLE);
    assertThat(load().condition()).isEqualTo(Condition.WHOLE);
    byte[] sound = Files.readAllBytes(folder.resolve("member"));

    for (int at = "format 3".length(); at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      Files.write(folder.resolve("member"), damaged);

      assertThat(load().condition()).as("byte %d", at).isEqualTo(Condition.DAMAGED);
      assertThat(load().epochAbove()).isZero();
    }
  }

  @Test
  void aFileFromBeforeTheChecksumIsRead() throws IOException {
    Files.writeString(folder.resolve("member"), "format 2\ncluster\nWHOLE\n7\nmember 1 of 1\n");

    assertThat(load().condition()).isEqualTo(Condition.WHOLE);
    assertThat(load().epochAbove()).isEqualTo(7);
  }

  private MemberFile load() throws IOException {
    MemberFile file =
        new MemberFile(new RatisConsensus.Settings(folder, "cluster", "a:1", List.of("a:1"), null));
    file.load();
    return file;
  }
}
