package winnow.testkit.graph;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import winnow.testkit.Violation;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** An object's content. */
public record Draft(long id, long[] refs, byte[] body) {
  /** Replaces the object that has this version; version 0 creates it. */
  public Write over(long version) {
    var write = Write.newBuilder().setId(id).setVersion(version);
    for (long ref : refs) {
      write.addRefs(ref);
    }
    return write.setData(UnsafeByteOperations.unsafeWrap(body)).build();
  }

  /** Throws unless this is what was read. */
  public void expect(StoredObject read) {
    if (read.getId() != id || read.getState() != StoredObject.State.PRESENT) {
      throw new Violation(
          "live object %d reads as %d, %s".formatted(id, read.getId(), read.getState()));
    }
    boolean sameRefs = read.getRefsCount() == refs.length;
    for (int i = 0; sameRefs && i < refs.length; i++) {
      sameRefs = read.getRefs(i) == refs[i];
    }
    if (!sameRefs) {
      throw new Violation("object %d has other references than were committed".formatted(id));
    }
    if (!read.getData().asReadOnlyByteBuffer().equals(ByteBuffer.wrap(body))) {
      throw new Violation("object %d has another body than was committed".formatted(id));
    }
  }
}
