package winnow.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * Bodies of up to a million MiB. An attachment is a manifest object that refers to its chunks, so
 * it is linked and reclaimed like any other subtree.
 *
 * <p>An upload may outlast the grace window, however slow its source is. One that fails is
 * reclaimed a window later.
 */
public final class Attachments {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int CHUNKS_PER_CALL = 4;

  /**
   * Other commits wait behind an upload's, so those have one chunk each until the manifest is long.
   */
  private static final long SINGLE_CHUNKS_BYTES = 8L << 30;

  /** The body of a finished manifest, followed by the attachment's length in decimal. */
  private static final String MANIFEST = "winnow-attachment/1 ";

  private final WinnowClient client;

  Attachments(WinnowClient client) {
    this.client = client;
  }

  /** Stores all of the stream and returns the manifest's id. Link it within the grace window. */
  public long write(InputStream source) throws IOException {
    try (UploadManifest manifest = new UploadManifest(client)) {
      List<Write> chunks = new ArrayList<>();
      for (long length = 0; ; ) {
        byte[] chunk = source.readNBytes(CHUNK_BYTES);
        length += chunk.length;
        if (chunk.length > 0) {
          if (chunks.size() >= (length < SINGLE_CHUNKS_BYTES ? 1 : CHUNKS_PER_CALL)) {
            manifest.append(chunks);
            chunks.clear();
          }
          ByteString body = UnsafeByteOperations.unsafeWrap(chunk);
          chunks.add(Write.newBuilder().setId(client.newId()).setData(body).build());
        }
        if (chunk.length < CHUNK_BYTES) {
          return manifest.finish(chunks, ByteString.copyFromUtf8(MANIFEST + length));
        }
      }
    }
  }

  /** Streams an attachment. The stream fails, and never ends early, if a chunk cannot be read. */
  public InputStream read(long id) throws IOException {
    StoredObject manifest = client.read(id);
    if (!manifest.getData().startsWith(ByteString.copyFromUtf8(MANIFEST))) {
      throw new IOException(
          "object %d is not a finished attachment; it is %s".formatted(id, manifest.getState()));
    }
    return new Download(manifest);
  }

  private final class Download extends InputStream {
    private final StoredObject manifest;
    private InputStream fetched = InputStream.nullInputStream();
    private int nextChunk;
    private long length;

    Download(StoredObject manifest) {
      this.manifest = manifest;
    }

    @Override
    public int read() throws IOException {
      return fill() ? fetched.read() : -1;
    }

    @Override
    public int read(byte[] into, int offset, int wanted) throws IOException {
      if (wanted == 0) {
        return 0;
      }
      return fill() ? fetched.read(into, offset, wanted) : -1;
    }

    /** Returns false at the end. */
    private boolean fill() throws IOException {
      while (fetched.available() == 0) {
        if (nextChunk == manifest.getRefsCount()) {
          if (!manifest.getData().toStringUtf8().equals(MANIFEST + length)) {
            throw new IOException("the chunks of attachment " + manifest.getId() + " were changed");
          }
          return false;
        }
        fetch(Math.min(nextChunk + CHUNKS_PER_CALL, manifest.getRefsCount()));
      }
      return true;
    }

    private void fetch(int end) throws IOException {
      List<Long> ids = manifest.getRefsList().subList(nextChunk, end);
      ByteString bytes = ByteString.EMPTY;
      for (StoredObject chunk :
          client.readLarge(ReadRequest.newBuilder().addAllIds(ids).build()).getObjectsList()) {
        if (chunk.getState() != StoredObject.State.PRESENT) {
          throw new IOException("attachment " + manifest.getId() + " was reclaimed as it was read");
        }
        bytes = bytes.concat(chunk.getData());
      }
      fetched = bytes.newInput();
      length += bytes.size();
      nextChunk = end;
    }
  }
}
