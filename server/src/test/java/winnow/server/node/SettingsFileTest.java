package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.platform.SetupFailure;
import winnow.platform.security.Secret;

/** The two files that an operator hands to a node. */
class SettingsFileTest {
  @TempDir Path folder;

  @Test
  void aFileFromWindowsIsReadAsItLooks() throws IOException {
    assertThat(SettingsFile.read(file("\uFEFF# all\r\n\r\n  role=store \r\ndir: /a\\b#1")))
        .isEqualTo(Map.of("role", "store", "dir", "/a\\b#1"));
  }

  @Test
  void noBreakSpacesFromAWebPageAreSpaces() throws IOException {
    assertThat(SettingsFile.read(file("dir =\u00A0/data\u00A0"))).isEqualTo(Map.of("dir", "/data"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"dir = /data # ssd", "dir = \"/data\"", "role = ledger", "[node]", "dir"})
  void aLineThatCouldBeMisreadIsRefusedWithItsNumber(String line) {
    assertThatThrownBy(() -> SettingsFile.read(file("role = store\n" + line)))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining("line 2: ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[]", "{\"format\": 1}"})
  void aSecretWithoutItsKeysIsRefused(String text) {
    assertThatThrownBy(() -> Secret.read(file(text))).isInstanceOf(SetupFailure.class);
  }

  @Test
  void garbledSettingsAreTakenOrRefusedAndNothingElse() throws IOException {
    // The node's own address stays whole, since any other would be looked up.
    byte[] sound =
        """
        role = gateway
        dir = /data
        secret = /secret.json
        ledgers = 127.0.0.1:7001, [::1]:7003, 127.0.0.1:7005
        http = 127.0.0.1:7400
        cores = 4
        grace = 10m
        """
            .getBytes(StandardCharsets.UTF_8);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < 3_000; round++) {
      byte[] garbled = sound.clone();
      garbled[random.nextInt(garbled.length)] = (byte) random.nextInt(160);
      Path file = Files.write(folder.resolve("garbled-" + round), garbled);
      try {
        Map<String, String> text = SettingsFile.read(file);
        text.put("address", "127.0.0.1:7100");
        NodeSettings.parse(text);
      } catch (SetupFailure e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 2_999);
  }

  private Path file(String text) throws IOException {
    return Files.writeString(folder.resolve("file"), text);
  }
}
