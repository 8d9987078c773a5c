package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.server.api.encoding.Encoding;
import winnow.server.api.encoding.GrpcEncoding;
import winnow.server.api.encoding.JsonEncoding;
import winnow.server.api.encoding.JsonWriter;
import winnow.server.api.encoding.ProtobufEncoding;
import winnow.v1.Check;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.PrepareRequest;
import winnow.v1.Write;

/** Damaged requests are decoded or refused. Nothing else may come out of a decoder. */
class DecoderFuzzTest {
  private static final byte[] SPICE = "{}[]\",:\\0-e.n\0".getBytes(StandardCharsets.UTF_8);

  /** It has every field that a commit has. */
  private static final PrepareRequest PREPARE =
      PrepareRequest.newBuilder()
          .setRequestId("réquest")
          .addWrites(
              Write.newBuilder().setId(7).addRefs(0).setData(ByteString.copyFromUtf8("body")))
          .addChecks(Check.newBuilder().setId(Long.MAX_VALUE).setVersion(3))
          .addEdits(Edit.newBuilder().setId(8).addAdd(7).addDrop(9))
          .addParts(5)
          .setLeaseMs(1_000)
          .setKeepLocks(true)
          .setMetadata(ByteString.copyFromUtf8("why"))
          .build();

  @Test
  void json() {
    fuzz(new JsonEncoding(), JsonWriter.write(PREPARE));
  }

  @Test
  void binaryOverHttp() {
    fuzz(new ProtobufEncoding(), PREPARE.toByteArray());
  }

  @Test
  void grpc() {
    byte[] message = PREPARE.toByteArray();
    fuzz(
        new GrpcEncoding(),
        ByteBuffer.allocate(5 + message.length)
            .put((byte) 0)
            .putInt(message.length)
            .put(message)
            .array());
  }

  private static void fuzz(Encoding encoding, byte[] sound) {
    assertThat(encoding.decode(sound, PrepareRequest.getDefaultInstance())).isEqualTo(PREPARE);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < 100_000; round++) {
      byte[] damaged =
          Arrays.copyOf(sound, round % 10 == 0 ? 1 + random.nextInt(sound.length) : sound.length);
      for (int changes = random.nextInt(1, 5); changes > 0; changes--) {
        damaged[random.nextInt(damaged.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : SPICE[random.nextInt(SPICE.length)];
      }
      try {
        encoding.decode(damaged, PrepareRequest.getDefaultInstance());
      } catch (Rejection rejection) {
        assertThat(rejection.failure().getError()).isEqualTo(Failure.Error.INVALID);
        assertThat(JsonWriter.write(rejection.failure())).isNotEmpty();
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 99_999);
  }
}
