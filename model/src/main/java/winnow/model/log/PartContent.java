package winnow.model.log;

import java.util.List;
import winnow.model.codec.Codec;
import winnow.model.message.Api;

/** What a {@link LedgerRecord.Staged} holds. */
public record PartContent(List<Api.Put> writes, List<Api.Check> checks) {
  private static final Codec<PartContent> CODEC = Codec.of(PartContent.class);

  public byte[] encode() {
    return CODEC.encodeVersioned(this);
  }

  public static PartContent decode(byte[] bytes) {
    return CODEC.decodeVersioned(bytes, "a staged part");
  }
}
