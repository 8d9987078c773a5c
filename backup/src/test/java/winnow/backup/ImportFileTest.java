package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.backup.reach.Unreached;
import winnow.backup.reach.Unreached.Top;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.store.BulkCalls;
import winnow.transfer.TransferFailure;

class ImportFileTest {
  private static final List<Part> EXPORT =
      List.of(
          new Part.Start(99, 70_000),
          new Part.Stored(new BulkCalls.Item(0, new long[] {7, 7, 0}, new byte[0])),
          new Part.Stored(new BulkCalls.Item(7, new long[0], new byte[] {-1, -2, 0, 1}, 98)),
          new Part.Later(100, 80_000),
          new Part.Gone(4_090, 10),
          new Part.End(2));

  private static final Progress QUIET = (_, _, _) -> {};

  @TempDir Path folder;

  @Test
  void eitherFormGivesBackWhatWasWritten() {
    for (Format format : List.of(new JsonLines(), new BinaryFrames())) {
      byte[] bytes = format.encode(EXPORT);
      int head = format instanceof BinaryFrames ? 8 : 0;
      var chunk = new Format.Chunk(1, Arrays.copyOfRange(bytes, head, bytes.length));

      assertThat(format.parse(chunk).stream().map(Format.Placed::part).toList())
          .usingRecursiveComparison()
          .isEqualTo(EXPORT);
    }
  }

  @Test
  void aFileMadeByHandMayHaveBlankLinesPlainNumbersAndWindowsHabits() throws IOException {
    ImportFile file =
        check(
            "\uFEFF{\"id\": 0, \"refs\": [7]}\r\n\r\n{\"id\": \"7\", \"version\": \"5\", \"data\": null}");

    assertThat(file.objects()).isEqualTo(2);
    assertThat(file.restores()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id": "7", "refs": ["8"]}             | object 7 refers to 8, which is not an object
          {"id": "0"}                            | id 0 has come before
          {"reclaimed": "0", "count": 1}         | id 0 has come before
          {"id": "7", "ref": []}                 | unknown field "ref"
          {"id": "7", "id": "8"}                 | "id" comes twice
          {"refs": []}                           | "id" is missing
          {"id": 7.5}                            | whole numbers
          {"id": "-7"}                           | whole numbers
          {"id": "4611686018427387904"}          | out of range
          {"reclaimed": "1", "count": 1048577}   | has 1 to 1048576
          {"id": "7", "refs": "0"}               | must be a list
          {"id": "7", "refs": [[0]]}             | whole numbers
          {"id": "7", "data": "not base64!"}     | base64
          {"id": "7", "count": 1}                | mixed
          {"id": "7"} {"id": "8"}                | one on each line
          {"id": "7"                             | one JSON object
          [7]                                    | one JSON object
          {"export": 1, "tid": 1, "nextId": 1}   | must come first
          {"later": 5, "nextId": 1}              | only an export
          {"export": 5}                          | format 5
          {"objects": "5"}                       | made with 5 objects, but 1
          """)
  void aBadLineIsRefusedWithItsNumber(String line, String problem) {
    assertThatThrownBy(() -> check("{\"id\": \"0\"}\n" + line + "\n"))
        .isInstanceOf(TransferFailure.class)
        .hasMessageContainingAll("line 2: ", problem);
  }

  @Test
  void whatComesAgainLaterReplacesAnObjectWithItsReferences() throws IOException {
    for (boolean binary : List.of(true, false)) {
      ImportFile file = check(exportInTwoPasses(binary));

      assertThat(file.objects()).isEqualTo(3);
      assertThat(file.dangling()).isEmpty();
      assertThat(file.unreached().objects()).isEqualTo(1);
      assertThat(file.unreached().bytes()).isEqualTo(90);
    }
  }

  @Test
  void theDigestNoticesTwoVersionsThatHaveChangedPlaces() throws IOException {
    List<String> lines =
        new ArrayList<>(
            new String(exportInTwoPasses(false), StandardCharsets.UTF_8).lines().toList());
    Collections.swap(lines, 1, 5);

    assertThatThrownBy(() -> check(String.join("\n", lines))).hasMessageContaining("digest");
  }

  private static byte[] exportInTwoPasses(boolean binary) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ExportFile.stream(
        bytes,
        binary,
        QUIET,
        file -> {
          file.start(99, 100);
          file.addObjects(List.of(item(0, 1, 7, 9, 50), item(7, 70, 51), item(9, 90)), new IdSet());
          file.later(200, 300);
          file.addObjects(List.of(item(0, 2, 8), item(8, 80)), new IdSet());
          file.addReclaimed(IdSet.of(7, 50, 51));
          return true;
        });
    return bytes.toByteArray();
  }

  @Test
  void lineNumbersHoldAcrossChunks() {
    String lines =
        IntStream.range(0, 300_000)
            .mapToObj(id -> "{\"id\":" + id + "}\n")
            .collect(Collectors.joining());

    assertThatThrownBy(() -> check(lines + "oops\n")).hasMessageContaining("line 300001: ");
  }

  @Test
  void anExportWithTheIdsThatFollowAForcedRecoveryIsTaken() throws IOException {
    ImportFile file =
        check(
            """
            {"export": 1, "tid": "1799154007727313", "nextId": "1799154007145139"}
            {"id": "0", "refs": ["1799154007145138"]}
            {"id": "1799154007145138"}
            {"objects": "2"}
            """);

    assertThat(file.objects()).isEqualTo(2);
  }

  @Test
  void idsThatLookLikeHashesAreTaken() throws IOException {
    String lines =
        IntStream.range(0, 5_000)
            .mapToObj(i -> "{\"id\":" + ((long) i << 40) + "}\n")
            .collect(Collectors.joining());

    assertThat(check(lines).objects()).isEqualTo(5_000);
  }

  @Test
  void tooManyRecordsForOneFrameAreWrittenAsSeveralAndRefusedAsOne() throws IOException {
    List<Part> parts = new ArrayList<>(List.of(EXPORT.get(1), EXPORT.get(2)));
    IntStream.range(0, 100_000).forEach(i -> parts.add(new Part.Gone(10 + 2L * i, 1)));
    BinaryFrames format = new BinaryFrames();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    format.writePreamble(file);
    file.writeBytes(format.encode(parts));
    byte[] asOne =
        Codec.of(BinaryFrames.Frame.class).encodeIn(Codec.SCHEMA, new BinaryFrames.Frame(parts));

    assertThat(check(file.toByteArray()).objects()).isEqualTo(2);
    assertThatThrownBy(() -> format.parse(new Format.Chunk(8, asOne)))
        .hasMessageContaining("the limit is 100000");
  }

  @Test
  void anObjectOnePastEitherLimitIsRefusedInEitherForm() {
    for (Format format : List.of(new JsonLines(), new BinaryFrames())) {
      assertThatThrownBy(() -> checkRoot(format, 1_000_001, 0))
          .hasMessageContaining("1000000 references");
      assertThatThrownBy(() -> checkRoot(format, 1, (32 << 20) - 7))
          .hasMessageContaining("33554432 bytes");
      assertThatNoException()
          .isThrownBy(() -> checkRoot(format, 1_000_000, (32 << 20) - 8_000_000));
    }
  }

  @Test
  void aLineOrFrameOverEightyMibIsRefused() {
    assertThatThrownBy(() -> check(new byte[90 << 20]))
        .hasMessageContaining("line 1: the line is longer than 80 MiB");
    assertThatThrownBy(() -> check("WINNOW\0\1" + "\5\0\0\1" + "\0\0\0\0"))
        .hasMessageContaining("byte 8: a frame of 83886081 bytes");
  }

  @Test
  void aFileWithoutARootIsRefused() {
    assertThatThrownBy(() -> check("{\"id\": 7}")).hasMessageContaining("without a root");
    assertThatThrownBy(() -> check("")).hasMessageContaining("without a root");
  }

  @Test
  void anExportThatIsCutShortAnywhereIsRefused() throws IOException {
    for (Format format : List.of(new JsonLines(), new BinaryFrames())) {
      byte[] whole = file(format, EXPORT);
      assertThat(check(whole).restores()).isTrue();
      for (int length = 0; length < whole.length - 1; length++) {
        byte[] cut = Arrays.copyOf(whole, length);
        assertThatThrownBy(() -> check(cut)).isInstanceOf(TransferFailure.class);
      }
    }
  }

  @Test
  void aBinaryExportWithAnyByteChangedIsRefused() throws IOException {
    byte[] whole = file(new BinaryFrames(), EXPORT);
    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= 0x10;
      assertThatThrownBy(() -> check(changed)).isInstanceOf(TransferFailure.class);
    }
  }

  @Test
  void aNewExportWithAnyBitFlippedIsRefusedInEitherForm() throws IOException {
    for (boolean binary : List.of(false, true)) {
      byte[] whole = export(binary, 70_000, item(0, 3, 6, 7), item(6, 3), item(7, 3, 6));
      assertThat(check(whole).objects()).isEqualTo(3);
      for (int bit = 0; bit < 8 * whole.length; bit++) {
        byte[] changed = whole.clone();
        changed[bit / 8] ^= (byte) (1 << (bit % 8));
        assertThatThrownBy(() -> check(changed), "bit %d", bit).isInstanceOf(TransferFailure.class);
      }
    }
  }

  @Test
  void anExportMayChangeItsLineEndsButMustLoseItsDigestToBeEdited() throws IOException {
    String text = new String(export(false, 9, item(0, 0, 7), item(7, 0)), StandardCharsets.UTF_8);
    String edited = text.replace("[\"7\"]", "[]");

    assertThat(check(text.replace("\n", "\r\n")).objects()).isEqualTo(2);
    assertThatThrownBy(() -> check(edited)).hasMessageContaining("does not match its digest");
    assertThat(check(edited.replaceAll(",\"digest\":\"\\w+\"", "")).unreached().objects()).isOne();
  }

  @Test
  void whateverIsExportedIsTaken() throws IOException {
    long high = 1L << 62;
    assertThat(check(export(false, high + 1, item(0, 0, high), item(high, 0))).objects())
        .isEqualTo(2);
    assertThat(
            ImportFile.check(
                    List.of(Files.write(folder.resolve("file"), export(true, 9, item(0, 0, 8)))),
                    true,
                    QUIET)
                .dangling())
        .singleElement()
        .asString()
        .contains("object 0 refers to 8");
  }

  @Test
  void anExportWithADanglingReferenceIsRefusedThoughItsDigestIsRight() {
    assertThatThrownBy(() -> check(export(true, 9, item(0, 0, 8))))
        .isInstanceOf(TransferFailure.class)
        .hasMessageContaining("object 0 refers to 8")
        .hasMessageContaining("--missing-as-lost");
  }

  @Test
  void aLostBodyIsMarkedInBothFormsUntilALaterPassReplacesIt() throws IOException {
    for (boolean binary : List.of(true, false)) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      ExportFile.stream(
          bytes,
          binary,
          QUIET,
          file -> {
            file.start(99, 10);
            file.addObjects(
                List.of(item(0, 0, 7), item(7, 0, 8), item(8, 0), item(9, 0)), IdSet.of(7, 8, 9));
            file.later(100, 10);
            file.addObjects(List.of(item(8, 0)), new IdSet());
            file.addReclaimed(IdSet.of(9));
            return true;
          });

      ImportFile file = check(bytes.toByteArray());
      assertThat(file.lost()).isEqualTo(IdSet.of(7));
      assertThat(file.objects()).isEqualTo(3);
      assertThat(file.unreached().objects()).isZero();
    }
    assertThatThrownBy(() -> check("{\"id\": 0, \"lost\": true, \"data\": \"aGk=\"}"))
        .hasMessageContaining("has no \"data\"");
  }

  @Test
  void whatTheRootDoesNotReachIsCountedByItsTops() throws IOException {
    // The top of 3, 4 and 9 has the highest id. 5 and 6 are a cycle, and also refer to a live one.
    ImportFile file =
        check(
            export(
                true,
                10,
                item(0, 1, 1),
                item(1, 1),
                item(3, 10, 4),
                item(4, 20, 3),
                item(5, 100, 6),
                item(6, 200, 5, 1),
                item(7, 1_000, 7),
                item(9, 40, 4)));

    assertThat(file.unreached())
        .isEqualTo(
            new Unreached(
                6, 1_370, List.of(new Top(9, 3, 70), new Top(5, 2, 300), new Top(7, 1, 1_000))));
  }

  @Test
  void everyMissingIdIsNamedOrCounted() {
    String lines =
        IntStream.range(0, 25)
            .mapToObj(id -> "{\"id\": %d, \"refs\": [%d]}\n".formatted(id, 100 + id))
            .collect(Collectors.joining());

    assertThatThrownBy(() -> check(lines))
        .hasMessageContainingAll("line 1: object 0", "line 20: object 19 refers to 119", "5 more");
  }

  @Test
  void gzipAndWrappedBase64AreReadAndUtf16IsNamed() throws IOException {
    String text = "{\"id\": 0}\n{\"id\": 1, \"data\": \"aGVs\\r\\nbG8=\\n\"}\n";
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(text.getBytes(StandardCharsets.UTF_8));
    }

    assertThat(check(text).unreached().bytes()).isEqualTo("hello".length());
    assertThat(check(packed.toByteArray()).objects()).isEqualTo(2);
    for (String charset : List.of("UTF-16", "UTF-16LE", "UTF-16BE", "x-UTF-16LE-BOM", "UTF-32")) {
      assertThatThrownBy(() -> check(text.getBytes(Charset.forName(charset))))
          .hasMessageContaining("in UTF-16");
    }
  }

  @Test
  void anExportIsCompressedByItsNameAndOneThatIsCutIsRefused() throws IOException {
    for (String extension : List.of("gz", "zst", "xz", "bz2")) {
      Path path = folder.resolve("export." + extension);
      ExportFile.write(path, false, QUIET, ImportFileTest::rootOfAMegabyte);
      byte[] packed = Files.readAllBytes(path);

      assertThat(packed.length).as(extension).isLessThan(20_000);
      assertThat(check(packed).objects()).isOne();
      assertThatThrownBy(() -> check(Arrays.copyOf(packed, packed.length - 3)))
          .hasMessageContaining("cannot read");
    }
  }

  @Test
  void anExportGoesThroughAPipeIntoAnImport() throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var exported =
        CompletableFuture.supplyAsync(
            () -> ExportFile.write(pipe, true, QUIET, ImportFileTest::rootOfAMegabyte));

    assertThat(ImportFile.check(pipe, QUIET).objects()).isOne();
    assertThat(exported.join()).isTrue();
  }

  @Test
  void severalFilesCountAsOneAndAFlawNamesItsOwn() throws IOException {
    Path root = Files.writeString(folder.resolve("root"), "{\"id\": 0, \"refs\": [1]}");
    Path child = Files.writeString(folder.resolve("child"), "{\"id\": 1}");
    Path other = Files.writeString(folder.resolve("other"), "{\"id\": 2}\n{\"id\": 1}");
    Path stray = Files.writeString(folder.resolve("stray"), "{\"id\": 3}");

    assertThat(ImportFile.check(List.of(child, root), QUIET).objects()).isEqualTo(2);
    assertThatThrownBy(() -> ImportFile.check(List.of(child, other, root), QUIET))
        .hasMessageStartingWith(other + ", line 2: id 1 has come before");
    assertThatThrownBy(() -> ImportFile.check(List.of(root, stray), QUIET))
        .hasMessageStartingWith(root + ", line 1: object 0 refers to 1");
  }

  @Test
  void anExportRemovesWhatAKilledOneLeftButNotWhatAnotherIsWriting() throws IOException {
    Path killed = Files.writeString(folder.resolve("monday.1.winnow-partial"), "WINNOW");
    Path other = Files.writeString(folder.resolve("download.1.partial"), "not ours");
    Path slow = folder.resolve("slow");

    ExportFile.write(
        slow, true, QUIET, _ -> ExportFile.write(folder.resolve("quick"), true, QUIET, _ -> true));

    assertThat(killed).doesNotExist();
    assertThat(other).exists();
    assertThat(slow).exists();
  }

  @Test
  void garbledRecordsAreParsedOrRefusedAndNothingElse() {
    SplittableRandom random = new SplittableRandom(1);
    for (Format format : List.of(new JsonLines(), new BinaryFrames())) {
      byte[] sound = format.encode(EXPORT);
      int refused = 0;
      for (int round = 0; round < 20_000; round++) {
        byte[] bytes =
            Arrays.copyOfRange(sound, format instanceof BinaryFrames ? 8 : 0, sound.length);
        random.ints(2, 0, bytes.length).forEach(at -> bytes[at] = (byte) random.nextInt());
        try {
          format.parse(new Format.Chunk(1, bytes)).stream()
              .map(Format.Placed::digested)
              .forEach(new Inventory()::add);
        } catch (Format.Flaw flaw) {
          refused++;
        }
      }
      assertThat(refused).isPositive();
    }
  }

  @Test
  void anExportOntoAFolderDoesNotAdviseRemovingIt() {
    assertThatThrownBy(() -> ExportFile.write(folder, true, QUIET, ImportFileTest::rootOfAMegabyte))
        .hasMessageContaining("is a folder")
        .hasMessageNotContaining("remove");
  }

  private static boolean rootOfAMegabyte(ExportFile file) {
    file.start(99, 1);
    file.addObjects(List.of(item(0, 1 << 20)), new IdSet());
    return true;
  }

  private static BulkCalls.Item item(long id, int bodyBytes, long... refs) {
    return new BulkCalls.Item(id, refs, new byte[bodyBytes]);
  }

  private static byte[] export(boolean binary, long nextId, BulkCalls.Item... items)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ExportFile.stream(
        bytes,
        binary,
        QUIET,
        file -> {
          file.start(99, nextId);
          file.addObjects(List.of(items), new IdSet());
          file.addReclaimed(IdSet.of(20, 21));
          return true;
        });
    return bytes.toByteArray();
  }

  private void checkRoot(Format format, int refs, int bodyBytes) throws IOException {
    var root = new BulkCalls.Item(0, new long[refs], new byte[bodyBytes]);
    check(file(format, List.of(new Part.Stored(root))));
  }

  private static byte[] file(Format format, List<Part> parts) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    format.writePreamble(file);
    parts.forEach(part -> file.writeBytes(format.encode(List.of(part))));
    return file.toByteArray();
  }

  private ImportFile check(String text) throws IOException {
    return check(text.getBytes(StandardCharsets.UTF_8));
  }

  private ImportFile check(byte[] bytes) throws IOException {
    return ImportFile.check(Files.write(folder.resolve("file"), bytes), QUIET);
  }
}
