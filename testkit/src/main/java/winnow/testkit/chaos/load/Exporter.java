package winnow.testkit.chaos.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import winnow.backup.DirectClient;
import winnow.backup.Export;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.testkit.chaos.record.Sums;
import winnow.transfer.TransferFailure;
import winnow.v1.Write;

/** Exports the database as JSON Lines, records a summary of the file, and deletes it. */
public record Exporter(Supplier<DirectClient> visits, Path file, Recorder recorder) {
  void step() {
    try {
      recorder.add(export());
    } catch (TransferFailure e) {
      recorder.note(Entry.Kind.EXPORT_FAILED, "", String.valueOf(e.getMessage()));
    }
  }

  public Entry.Export export() {
    long sent = recorder.now();
    try (DirectClient visit = visits.get()) {
      Files.deleteIfExists(file);
      Export.write(visit, file, false, (_, _, _) -> {});
      Entry.Export summary = summarise(sent, recorder.now());
      Files.delete(file);
      return summary;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use " + file + ": " + e, e);
    }
  }

  /** An object counts unless its id comes again, as reclaimed or in a later pass. */
  private Entry.Export summarise(long sent, long received) throws IOException {
    var newestLine = new Long2LongOpenHashMap();
    newestLine.defaultReturnValue(-1);
    var replacedLines = new LongOpenHashSet();
    long[] passBegan = {0};
    var reclaimed = new LongArrayList();
    long[] start = new long[2];
    long[] declared = {-1};
    read(
        (line, number) -> {
          if (line.has("nextId")) {
            passBegan[0] = number;
            start[0] = line.path(line.has("later") ? "later" : "tid").asLong();
            start[1] = line.path("nextId").asLong();
          } else if (line.has("reclaimed")) {
            long first = line.path("reclaimed").asLong();
            long count = line.path("count").asLong();
            reclaimed.addAll(LongList.of(first, count));
            LongStream.range(first, first + count)
                .map(newestLine::remove)
                .forEach(replacedLines::add);
          } else if (line.has("objects")) {
            declared[0] = line.path("objects").asLong();
          } else {
            long earlier = newestLine.put(line.path("id").asLong(), number);
            if (earlier < passBegan[0]) {
              replacedLines.add(earlier);
            }
          }
        });
    var sums = new Sums();
    read(
        (line, number) -> {
          if (replacedLines.contains(number)) {
            declared[0]--;
          } else if (line.has("id")) {
            var object = (Write) Json.read(line, Write.newBuilder());
            sums.add(
                object.getId(),
                Longs.toArray(object.getRefsList()),
                Digest.value(Digest.of(object.getData())));
          }
        });
    return new Entry.Export(
        sent, received, start[0], start[1], declared[0], reclaimed, sums.pairs());
  }

  private void read(ObjLongConsumer<JsonNode> numberedLines) throws IOException {
    try (MappingIterator<JsonNode> lines =
        Json.MAPPER.readerFor(JsonNode.class).readValues(file.toFile())) {
      for (long number = 0; lines.hasNextValue(); number++) {
        numberedLines.accept(lines.nextValue(), number);
      }
    }
  }
}
