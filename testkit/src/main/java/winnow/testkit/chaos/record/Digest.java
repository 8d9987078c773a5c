package winnow.testkit.chaos.record;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import winnow.v1.CommitRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.ReadReply;
import winnow.v1.StageRequest;
import winnow.v1.StoredObject;

/** Eight bytes that stand for a body in the record: 26 bits of length, then 38 of hash. */
public final class Digest {
  private static final int HASH_BITS = 38;

  private Digest() {}

  public static ByteString of(ByteString body) {
    long hash = Hashing.farmHashFingerprint64().hashBytes(body.toByteArray()).asLong();
    return ByteString.copyFrom(
        Longs.toByteArray((long) body.size() << HASH_BITS | hash >>> (64 - HASH_BITS)));
  }

  public static long value(ByteString digest) {
    return Longs.fromByteArray(digest.toByteArray());
  }

  public static long bodyLength(long value) {
    return value >>> HASH_BITS;
  }

  static Message replaceBodies(Message message) {
    if (message instanceof CommitRequest commit) {
      var copy = commit.toBuilder();
      copy.getWritesBuilderList().forEach(write -> write.setData(of(write.getData())));
      return copy.build();
    }
    if (message instanceof PrepareRequest prepare) {
      var copy = prepare.toBuilder();
      copy.getWritesBuilderList().forEach(write -> write.setData(of(write.getData())));
      return copy.build();
    }
    if (message instanceof StageRequest part) {
      var copy = part.toBuilder();
      copy.getWritesBuilderList().forEach(write -> write.setData(of(write.getData())));
      return copy.build();
    }
    if (message instanceof PrepareReply vote) {
      var copy = vote.toBuilder();
      copy.getConflictsBuilderList().forEach(Digest::replaceBody);
      return copy.build();
    }
    if (message instanceof ReadReply read) {
      var copy = read.toBuilder();
      copy.getObjectsBuilderList().forEach(Digest::replaceBody);
      return copy.build();
    }
    return message;
  }

  private static void replaceBody(StoredObject.Builder object) {
    if (object.getState() == StoredObject.State.PRESENT) {
      object.setData(of(object.getData()));
    }
  }
}
