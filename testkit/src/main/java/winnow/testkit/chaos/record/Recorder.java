package winnow.testkit.chaos.record;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import winnow.testkit.Parallel;

/**
 * Writes the record on a thread of its own, for any number of callers, and keeps the run's clock.
 */
public final class Recorder implements AutoCloseable {
  private final long origin = System.nanoTime();
  private final BlockingQueue<Optional<Entry>> queue = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> written;
  private final Consumer<String> progress;

  public Recorder(Path file, Consumer<String> progress) {
    this.progress = progress;
    written = CompletableFuture.runAsync(() -> drainTo(file), Thread.ofPlatform().daemon()::start);
  }

  public long now() {
    return (System.nanoTime() - origin) / 1000;
  }

  /** Records a call that has ended just now. */
  public void call(int gateway, long sent, Message request, Message reply) {
    long received = now();
    add(
        new Entry.Call(
            gateway, sent, received, Digest.replaceBodies(request), Digest.replaceBodies(reply)));
  }

  public void note(Entry.Kind kind, String subject, String detail) {
    add(new Entry.Note(now(), kind, subject, detail));
    progress.accept(
        "%7.1f s  %s %s %s".formatted(now() / 1e6, kind, subject, detail).stripTrailing());
  }

  public void add(Entry entry) {
    if (written.isCompletedExceptionally()) {
      Parallel.join(written);
    }
    queue.add(Optional.of(entry));
  }

  @Override
  public void close() {
    queue.add(Optional.empty());
    Parallel.join(written);
  }

  private void drainTo(Path file) {
    try (var bytes = new QuickGzip(file)) {
      var out = CodedOutputStream.newInstance(bytes, RecordFile.BUFFER);
      out.writeStringNoTag(RecordFile.FORMAT);
      Optional<Entry> next = Uninterruptibles.takeUninterruptibly(queue);
      while (next.isPresent()) {
        RecordFile.write(next.get(), out);
        next = Uninterruptibles.takeUninterruptibly(queue);
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the record " + file + ": " + e, e);
    }
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(Path file) throws IOException {
      super(Files.newOutputStream(file), RecordFile.BUFFER);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
