package winnow.testkit.chaos.record;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import winnow.testkit.Parallel;
import winnow.v1.AbortReply;
import winnow.v1.AbortRequest;
import winnow.v1.AddHoldRequest;
import winnow.v1.AuditReply;
import winnow.v1.AuditRequest;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Done;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.Failure;
import winnow.v1.FetchRequest;
import winnow.v1.FinishRequest;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.PauseRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;
import winnow.v1.ReleaseHoldRequest;
import winnow.v1.ResumeRequest;
import winnow.v1.SetGraceRequest;
import winnow.v1.StageReply;
import winnow.v1.StageRequest;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.TicketReply;
import winnow.v1.TicketRequest;

/** The record on disk: gzip of a format line, then the entries in the order in which they ended. */
public final class RecordFile {
  static final String FORMAT = "winnow chaos record 2";
  static final int BUFFER = 1 << 16;
  private static final int BATCH = 2000;
  private static final int NOTE = 0;
  private static final int CALL = 1;
  private static final int EXPORT = 2;
  private static final int RESTORED = 3;

  /** Stored by position. */
  private static final List<Message> TYPES =
      List.of(
          Failure.getDefaultInstance(),
          CommitRequest.getDefaultInstance(),
          CommitReply.getDefaultInstance(),
          ReadRequest.getDefaultInstance(),
          ReadReply.getDefaultInstance(),
          IdsRequest.getDefaultInstance(),
          IdsReply.getDefaultInstance(),
          ReferrersRequest.getDefaultInstance(),
          ReferrersReply.getDefaultInstance(),
          StatusRequest.getDefaultInstance(),
          StatusReply.getDefaultInstance(),
          AuditRequest.getDefaultInstance(),
          AuditReply.getDefaultInstance(),
          PauseRequest.getDefaultInstance(),
          ResumeRequest.getDefaultInstance(),
          AddHoldRequest.getDefaultInstance(),
          ReleaseHoldRequest.getDefaultInstance(),
          SetGraceRequest.getDefaultInstance(),
          Done.getDefaultInstance(),
          ExplainRequest.getDefaultInstance(),
          ExplainReply.getDefaultInstance(),
          PreviewRequest.getDefaultInstance(),
          PreviewReply.getDefaultInstance(),
          TicketRequest.getDefaultInstance(),
          TicketReply.getDefaultInstance(),
          ChangesRequest.getDefaultInstance(),
          ChangesReply.getDefaultInstance(),
          PrepareRequest.getDefaultInstance(),
          PrepareReply.getDefaultInstance(),
          FinishRequest.getDefaultInstance(),
          AbortRequest.getDefaultInstance(),
          AbortReply.getDefaultInstance(),
          StageRequest.getDefaultInstance(),
          StageReply.getDefaultInstance(),
          FetchRequest.getDefaultInstance());

  private RecordFile() {}

  /** Decodes a batch ahead, on another thread. */
  public static void read(Path file, Consumer<Entry> each) {
    try (var bytes = new GZIPInputStream(Files.newInputStream(file), BUFFER)) {
      var in = CodedInputStream.newInstance(bytes, BUFFER);
      if (!in.readString().equals(FORMAT)) {
        throw new IOException("it is not a " + FORMAT);
      }
      List<Entry> batch = readBatch(in, file);
      while (batch.size() == BATCH) {
        var next = CompletableFuture.supplyAsync(() -> readBatch(in, file));
        batch.forEach(each);
        batch = Parallel.join(next);
      }
      batch.forEach(each);
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  static void write(Entry entry, CodedOutputStream out) throws IOException {
    switch (entry) {
      case Entry.Call call -> {
        out.writeUInt32NoTag(CALL);
        out.writeUInt32NoTag(call.gateway());
        out.writeUInt64NoTag(call.sent());
        out.writeUInt64NoTag(call.received() - call.sent());
        writeMessage(call.request(), out);
        writeMessage(call.reply(), out);
      }
      case Entry.Export export -> {
        out.writeUInt32NoTag(EXPORT);
        writeNumbers(
            LongList.of(
                export.sent(), export.received(), export.tid(), export.nextId(), export.objects()),
            out);
        writeNumbers(export.reclaimed(), out);
        writeNumbers(export.sums(), out);
      }
      case Entry.Restored restored -> {
        out.writeUInt32NoTag(RESTORED);
        out.writeBoolNoTag(restored.newest());
        write(restored.state(), out);
      }
      case Entry.Note note -> {
        out.writeUInt32NoTag(NOTE);
        out.writeUInt64NoTag(note.at());
        out.writeStringNoTag(note.kind().name());
        out.writeStringNoTag(note.subject());
        out.writeStringNoTag(note.detail());
      }
    }
  }

  private static List<Entry> readBatch(CodedInputStream in, Path file) {
    List<Entry> batch = new ArrayList<>(BATCH);
    try {
      while (batch.size() < BATCH && !in.isAtEnd()) {
        batch.add(readEntry(in));
        in.resetSizeCounter();
      }
    } catch (EOFException _) {
      // An interrupted run is checked as far as it got, and fails for want of a last look.
    } catch (IOException e) {
      throw unreadable(file, e);
    }
    return batch;
  }

  private static UncheckedIOException unreadable(Path file, IOException cause) {
    return new UncheckedIOException(
        "cannot read the record " + file + ": " + cause.getMessage(), cause);
  }

  private static Entry readEntry(CodedInputStream in) throws IOException {
    int tag = in.readUInt32();
    if (tag == EXPORT) {
      long[] head = readNumbers(in).toLongArray();
      return new Entry.Export(
          head[0], head[1], head[2], head[3], head[4], readNumbers(in), readNumbers(in));
    }
    if (tag == RESTORED) {
      return new Entry.Restored(in.readBool(), (Entry.Export) readEntry(in));
    }
    if (tag == NOTE) {
      return new Entry.Note(
          in.readUInt64(), Entry.Kind.valueOf(in.readString()), in.readString(), in.readString());
    }
    int gateway = in.readUInt32();
    long sent = in.readUInt64();
    return new Entry.Call(gateway, sent, sent + in.readUInt64(), readMessage(in), readMessage(in));
  }

  private static void writeNumbers(LongList numbers, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(numbers.size());
    for (long number : numbers.toLongArray()) {
      out.writeUInt64NoTag(number);
    }
  }

  private static LongList readNumbers(CodedInputStream in) throws IOException {
    var numbers = new LongArrayList();
    for (int left = in.readUInt32(); left > 0; left--) {
      numbers.add(in.readUInt64());
    }
    return numbers;
  }

  private static void writeMessage(Message message, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(TYPES.indexOf(message.getDefaultInstanceForType()));
    out.writeMessageNoTag(message);
  }

  private static Message readMessage(CodedInputStream in) throws IOException {
    return TYPES.get(in.readUInt32()).getParserForType().parseFrom(in.readByteArray());
  }
}
