package winnow.server.api.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class NotesTest {
  @Test
  void textIsCutBetweenCharacters() {
    assertThat(Notes.of("\uD83D\uDE00".repeat(301).getBytes(StandardCharsets.UTF_8)))
        .isEqualTo("\uD83D\uDE00".repeat(300) + "...");
  }

  @Test
  void zodbsUserAndDescriptionShowWithoutTheExtension() {
    assertThat(Notes.of(zodb(4, 7, " ann/deletePICKLE"))).isEqualTo("ann: /delete");
    assertThat(Notes.of(zodb(0, 60_000, "cut short"))).isEqualTo("cut short");
    assertThat(Notes.of(zodb(-1, -1, "odd"))).isEqualTo("odd");
  }

  private static byte[] zodb(int user, int description, String rest) {
    return ByteBuffer.allocate(14 + rest.length())
        .put("zodb/1".getBytes(StandardCharsets.UTF_8))
        .putInt(user)
        .putInt(description)
        .put(rest.getBytes(StandardCharsets.UTF_8))
        .array();
  }
}
