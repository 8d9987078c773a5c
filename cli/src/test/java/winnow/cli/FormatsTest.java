package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.Fixture.EDITED;
import static winnow.cli.Fixture.ORPHAN;
import static winnow.cli.Fixture.RECLAIMED;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.backup.DirectClient;
import winnow.backup.ImportFile;
import winnow.backup.Progress;
import winnow.backup.Salvage;
import winnow.client.WinnowClient;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.v1.AuditReply;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersRequest;
import winnow.v1.StoredObject;
import winnow.v1.StoredObject.State;

/**
 * This version opens what each earlier one wrote. To add a fixture, run this test with {@code
 * -Dwinnow.fixture=NAME}. An old one is never replaced.
 */
@ParameterizedClass
@MethodSource("fixtures")
class FormatsTest {
  private static final Progress QUIET = (_, _, _) -> {};

  @TempDir static Path scratch;

  private final Path dir;
  private final boolean knowsAges;
  private final boolean keepsQuestions;

  /** Its question goes through a rebuild, and the ledger has no record of its orphans. */
  private final boolean pausesForItsQuestion;

  /** It has called keep, which lasts 10 minutes on a small disk. */
  private final boolean keptItsOrphan;

  private final Map<Long, StoredObject> expected;

  FormatsTest(Path zip) throws IOException {
    dir = Files.createTempDirectory(scratch, "cluster");
    Fixture.unpack(zip, dir);
    knowsAges = !zip.getFileName().toString().startsWith("0.1.0");
    keepsQuestions = knowsAges && !zip.endsWith("fd991a4.zip");
    pausesForItsQuestion = zip.endsWith("0.2.0.zip");
    keptItsOrphan = !zip.getFileName().toString().matches("(0\\.[1-4]\\.|fd991a4).*");
    expected = objectsOf(dir);
  }

  /** By id, without versions. It is read from the JSON export, and by none of Winnow's code. */
  static Map<Long, StoredObject> objectsOf(Path dir) throws IOException {
    Map<Long, StoredObject> objects = new TreeMap<>();
    ObjectMapper json = new ObjectMapper();
    for (String line : Files.readAllLines(dir.resolve(Fixture.JSON_LINES))) {
      expect(json.readTree(line), objects);
    }
    return objects;
  }

  static List<Path> fixtures() throws IOException {
    String name = System.getProperty("winnow.fixture");
    if (name != null) {
      Path zip = Files.createDirectories(Fixture.FOLDER).resolve(name + ".zip");
      assertThat(zip).doesNotExist();
      FixtureWriter.write(Path.of(System.getProperty("java.io.tmpdir")), zip);
      ReleasedFormsTest.freeze(name);
    }
    try (Stream<Path> zips = Files.list(Fixture.FOLDER)) {
      return zips.filter(file -> file.toString().endsWith(".zip")).sorted().toList();
    }
  }

  @Test
  void theNodesCarryOnWhereTheyStopped() {
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      WinnowClient client = cluster.client();
      List<Long> questions = FixtureWriter.questions(client);
      assertThat(questions).hasSize(keepsQuestions ? 1 : 0);
      cluster.awaitHealthy();
      assertThat(FixtureWriter.questions(client)).as("once it is built").isEqualTo(questions);
      assertThat(client.status().getIndexFault()).isEmpty();

      assertHolds(client, expected);
      assertIndexed(client);
      assertRemembers(client);
      var pauses = client.status().getPausesList();
      assertThat(pauses).hasSize(pausesForItsQuestion ? 2 : 1);
      assertThat(pauses.getFirst().getReason()).isEqualTo(Fixture.PAUSE);
      if (pausesForItsQuestion) {
        assertThat(pauses.getLast().getReason()).contains(questions.getFirst().toString());
      }
      assertThat(client.explain(RECLAIMED).getSummary())
          .containsPattern(
              knowsAges ? "\\((about|at least) \\d+ \\w+ ago" : "\\(before the upgrade");
      AuditReply audit = client.operator().audit();
      assertThat(audit.getExamplesList()).isEmpty();
      assertThat(audit.getReachable()).isEqualTo(audit.getObjects() - 2);

      client.operator().releaseHold(Fixture.HOLD);
      pauses.forEach(pause -> client.operator().resume(pause.getId()));
      questions.forEach(client.operator()::approveSweep);
      Time.await(
          keptItsOrphan ? Time.PROMISE.multipliedBy(2) : Duration.ofMinutes(2),
          () -> "the orphan is still there",
          () -> client.read(ORPHAN).getState() == State.RECLAIMED);
    } finally {
      local.down();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {Fixture.BINARY, Fixture.JSON_LINES})
  void anExportRestoresEveryObject(String name) {
    assertRestores(dir.resolve(name));
  }

  @Test
  void theStoreAloneGivesEveryObject() {
    Path file = dir.resolve("salvaged");
    assertThatThrownBy(
            () -> Salvage.write(List.of(dir.resolve("ledger-1")), file, true, QUIET, _ -> {}))
        .hasMessageContaining("not a store's folder");

    Salvage.write(List.of(dir.resolve("store-1")), file, true, QUIET, _ -> {});

    assertRestores(file);
  }

  private void assertRestores(Path file) {
    try (TestCluster cluster = TestCluster.throwaway(scratch, TestCluster.smallest());
        DirectClient visit = cluster.visit()) {
      ImportFile.check(file, QUIET).loadInto(visit);
      assertHolds(cluster.client(), expected);
    }
  }

  static void assertHolds(WinnowClient client, Map<Long, StoredObject> objects) {
    assertThat(objects).hasSizeGreaterThan(3_000);
    for (List<Long> ids : Iterables.partition(objects.keySet(), 1_000)) {
      assertThat(client.read(ReadRequest.newBuilder().addAllIds(ids).build()).getObjectsList())
          .map(object -> object.toBuilder().clearVersion().clearOriginalVersion().build())
          .containsExactlyElementsOf(ids.stream().map(objects::get).toList());
    }
  }

  private void assertIndexed(WinnowClient client) {
    Map<Long, Set<Long>> referrers = new TreeMap<>();
    expected.forEach(
        (id, object) ->
            object.getRefsList().stream()
                .filter(ref -> !ref.equals(id))
                .forEach(ref -> referrers.computeIfAbsent(ref, _ -> new TreeSet<>()).add(id)));
    referrers.forEach(
        (id, from) ->
            assertThat(
                    client
                        .referrers(ReferrersRequest.newBuilder().setId(id).setLimit(10_000).build())
                        .getReferrersList())
                .as("referrers of %d", id)
                .containsExactlyElementsOf(from));
    // The new index has taken this over from the old one.
    assertThat(client.explain(RECLAIMED).getDetachedBy()).isPositive();
  }

  private static void assertRemembers(WinnowClient client) {

    assertThat(client.status().getHolds(0).getName()).isEqualTo(Fixture.HOLD);
    long edit = client.read(EDITED).getVersion();
    StoredObject before =
        client.read(ReadRequest.newBuilder().addIds(EDITED).setAt(edit - 1).build()).getObjects(0);
    assertThat(before.getData().toStringUtf8()).isEqualTo("10 10 10 1");
    assertThat(client.commit(FixtureWriter.lastEdit(before.getVersion()))).isEqualTo(edit);
  }

  private static void expect(JsonNode line, Map<Long, StoredObject> expected) throws IOException {
    if (line.has("id")) {
      var object = StoredObject.newBuilder().setId(line.get("id").asLong()).setState(State.PRESENT);
      line.get("refs").forEach(ref -> object.addRefs(ref.asLong()));
      expected.put(
          object.getId(),
          object.setData(ByteString.copyFrom(line.get("data").binaryValue())).build());
    } else if (line.has("reclaimed")) {
      long first = line.get("reclaimed").asLong();
      LongStream.range(first, first + line.get("count").asLong())
          .forEach(
              id ->
                  expected.put(
                      id, StoredObject.newBuilder().setId(id).setState(State.RECLAIMED).build()));
    }
  }
}
