package winnow.replica.partition.copying;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.codec.Malformed;
import winnow.runtime.RowPage;

/**
 * Names rows in about 13 bytes each, so that a peer can tell which of them it has.
 *
 * @param secret random for each attempt, so that no content can be chosen to collide
 */
record RowDigests(long secret) {
  /** A value that is shorter than a hash stands for itself. */
  byte[] of(byte[] value) {
    return value.length < Long.BYTES
        ? value
        : Hashing.sipHash24(secret, ~secret).hashBytes(value).asBytes();
  }

  /** Each key is written without the start that it shares with the one before. */
  byte[] encode(List<RowPage.Row> rows) {
    Encoder out = new Encoder();
    byte[] previous = {};
    for (RowPage.Row row : rows) {
      int shared = Arrays.mismatch(previous, row.key());
      out.number(shared).bytes(Arrays.copyOfRange(row.key(), shared, row.key().length));
      out.bytes(of(row.value()));
      previous = row.key();
    }
    return out.toArray();
  }

  /** The rows, with digests in place of their values. */
  static List<RowPage.Row> decode(byte[] entries) {
    List<RowPage.Row> rows = new ArrayList<>();
    byte[] key = {};
    for (Decoder in = new Decoder(entries); in.remaining() > 0; ) {
      long shared = in.number();
      if (shared < 0 || shared > key.length) {
        throw new Malformed("a key cannot share " + shared + " bytes with one of " + key.length);
      }
      key = Bytes.concat(Arrays.copyOf(key, (int) shared), in.bytes());
      rows.add(new RowPage.Row(key, in.bytes()));
    }
    return rows;
  }
}
