package winnow.testkit.chaos.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import winnow.database.backup.TransferFailure;
import winnow.server.backup.Export;
import winnow.server.backup.Visit;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.testkit.chaos.record.Sums;
import winnow.v1.Write;

/** Exports the database as JSON Lines, records a summary of the file, and deletes it. */
public record Exporter(Supplier<Visit> visits, Path file, Recorder recorder) {
  void step() {
    long sent = recorder.now();
    try (Visit visit = visits.get()) {
      Files.deleteIfExists(file);
      Export.write(visit, file, false, (_, _, _) -> {});
      recorder.add(summarise(sent, recorder.now()));
      Files.delete(file);
    } catch (TransferFailure e) {
      recorder.note(Entry.Kind.EXPORT_FAILED, "", String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use " + file + ": " + e, e);
    }
  }

  private Entry.Export summarise(long sent, long received) throws IOException {
    var sums = new Sums();
    var reclaimed = new LongArrayList();
    try (MappingIterator<JsonNode> lines =
        Json.MAPPER.readerFor(JsonNode.class).readValues(file.toFile())) {
      JsonNode start = lines.nextValue();
      long declared = -1;
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        if (line.has("reclaimed")) {
          reclaimed.add(line.path("reclaimed").asLong());
          reclaimed.add(line.path("count").asLong());
        } else if (line.has("objects")) {
          declared = line.path("objects").asLong();
        } else {
          var object = (Write) Json.read(line, Write.newBuilder());
          sums.add(
              object.getId(),
              Longs.toArray(object.getRefsList()),
              Digest.value(Digest.of(object.getData())));
        }
      }
      return new Entry.Export(
          sent,
          received,
          start.path("tid").asLong(),
          start.path("nextId").asLong(),
          declared,
          reclaimed,
          sums.pairs());
    }
  }
}
