package winnow.gateway.commit;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;

/**
 * Makes the key by which the ledger knows a request. Give it the writes, the checks, the metadata
 * and the edits, in that order.
 */
public final class ContentHash {
  private final Hasher content = Hashing.murmur3_128().newHasher();

  public ContentHash(int writes) {
    content.putInt(writes);
  }

  static RequestKey keyOf(Api.Transaction transaction) {
    ContentHash hash = new ContentHash(transaction.writes().size());
    for (Api.Put put : transaction.writes()) {
      hash.addWrite(
          put.id(), put.version(), LongArrayList.wrap(put.refs()), ByteBuffer.wrap(put.body()));
    }
    transaction.checks().forEach(check -> hash.addCheck(check.id(), check.version()));
    hash.addMetadata(ByteBuffer.wrap(transaction.metadata()));
    transaction
        .edits()
        .forEach(
            edit ->
                hash.addEdit(
                    edit.id(), LongArrayList.wrap(edit.add()), LongArrayList.wrap(edit.drop())));
    return hash.key(transaction.requestId());
  }

  /** The parts' names are hashes of their contents, so a repeat is known without reading any. */
  public static RequestKey withParts(RequestKey own, LongList parts) {
    Hasher whole = Hashing.murmur3_128().newHasher().putLong(own.content());
    putAll(whole, parts);
    return own.withContent(whole.hash().asLong());
  }

  public void addWrite(long id, long version, LongList refs, ByteBuffer body) {
    content.putLong(id).putLong(version).putInt(refs.size()).putInt(body.remaining());
    putAll(content, refs);
    content.putBytes(body);
  }

  public void addCheck(long id, long version) {
    content.putLong(id).putLong(version);
  }

  /** With none, a request that an earlier release took keeps its key. */
  public void addMetadata(ByteBuffer metadata) {
    int length = metadata.remaining();
    if (length > 0) {
      content.putBytes(metadata).putInt(length);
    }
  }

  public void addEdit(long id, LongList add, LongList drop) {
    // No id is negative, so this cannot be taken for a check.
    content.putLong(~id).putInt(add.size()).putInt(drop.size());
    putAll(content, add);
    putAll(content, drop);
  }

  public RequestKey key(String requestId) {
    ByteBuffer id =
        ByteBuffer.wrap(Hashing.sha256().hashString(requestId, StandardCharsets.UTF_8).asBytes());
    return new RequestKey(id.getLong(), id.getLong(), content.hash().asLong());
  }

  private static void putAll(Hasher hasher, LongList numbers) {
    for (int i = 0; i < numbers.size(); i++) {
      hasher.putLong(numbers.getLong(i));
    }
  }
}
