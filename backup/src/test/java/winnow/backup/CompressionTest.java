package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CompressionTest {
  @Test
  void joinedZstdFilesAreRefusedWhereverTheSecondIsCut() throws IOException {
    byte[] first = pack("the first file\n");
    byte[] both = Bytes.concat(first, pack("and the second\n"));

    assertThat(unpack(both, both.length)).isEqualTo("the first file\nand the second\n");
    for (int length = first.length + 1; length < both.length; length++) {
      int cut = length;
      assertThatIOException().as("cut at %d", cut).isThrownBy(() -> unpack(both, cut));
    }
  }

  private static byte[] pack(String text) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (OutputStream packer = Compression.pack(Path.of("a.zst"), file)) {
      packer.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return file.toByteArray();
  }

  private static String unpack(byte[] file, int length) throws IOException {
    byte[] text = Compression.unpack(new ByteArrayInputStream(file, 0, length)).readAllBytes();
    return new String(text, StandardCharsets.UTF_8);
  }
}
