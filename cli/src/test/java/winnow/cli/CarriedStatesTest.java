package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.common.collect.ObjectArrays;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.client.WinnowClient;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.testkit.TestCluster;
import winnow.v1.CommitRequest;
import winnow.v1.PrepareRequest;
import winnow.v1.StageRequest;
import winnow.v1.StoredObject;

/**
 * Whatever the database accepted, its tools carry. One state is made by random commits of every
 * kind and by objects at each limit, and every way out must give the same objects back.
 */
class CarriedStatesTest {
  private static final int SMALL_OBJECTS = 40;
  private static final int LARGEST_BODY = (int) Api.MAX_COMMIT_BYTES;
  private static final Duration GRACE = Duration.ofHours(1);
  private static final Random RANDOM = new Random(1);

  @TempDir static Path scratch;

  private static TestCluster live;
  private static WinnowClient client;
  private static long top;
  private static List<Long> ids;
  private static Map<Long, StoredObject> accepted;

  @BeforeAll
  static void fillADatabaseAndCopyIt() {
    live = newCluster();
    client = live.client();
    client.operator().setGrace(GRACE);
    ids = new ArrayList<>();
    top = create(List.of(), 1);
    for (int i = 1; i < SMALL_OBJECTS; i++) {
      create(someIds(), RANDOM.nextInt(100));
    }
    succeed(live, "backup", "--once", "--to", scratch.resolve("backup"));
    for (int i = 0; i < 200; i++) {
      commitAtRandom();
    }
    createObjectsAtTheLimits();
    commit(it -> it.addEditsBuilder().setId(top).addAllAdd(ids));
    commit(it -> it.addEditsBuilder().setId(0).addAdd(top));
    accepted = new TreeMap<>();
    ids.forEach(id -> accepted.put(id, client.read(id)));

    succeed(live, "backup", "--once", "--to", scratch.resolve("backup"));
    succeed(live, "export", scratch.resolve("export.jsonl"));
    succeed(live, "export", scratch.resolve("export.winnow"));
    live.local().down();
    Path store = live.local().folder("store-1");
    assertThat(command("salvage", scratch.resolve("salvaged.winnow"), store).exitCode()).isZero();
    live.local().up();
  }

  @AfterAll
  static void stop() {
    live.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"export.jsonl", "export.winnow", "salvaged.winnow", "backup"})
  void aNewClusterGetsTheSameObjects(String copy) {
    try (TestCluster fresh = newCluster()) {
      if (copy.equals("backup")) {
        succeed(fresh, "restore", "--from", scratch.resolve(copy));
      } else {
        succeed(fresh, "import", scratch.resolve(copy));
      }

      assertHasAll(fresh.client(), id -> id);
      assertThat(actionsOf(fresh)).content().contains(scratch.resolve(copy).toString());
      accepted.forEach(
          (id, object) ->
              assertThat(fresh.client().read(id).getOriginalVersion())
                  .isEqualTo(object.getVersion()));
      if (!copy.startsWith("salvaged")) {
        assertThat(fresh.client().status().getGraceMs()).isEqualTo(GRACE.toMillis());
      }
    }
  }

  @Test
  void theLedgerHasARecordOfEachCopy() {
    assertThat(actionsOf(live))
        .content()
        .contains(System.getProperty("user.name") + "@", ": backup --once --to ", ": export ");
  }

  private static Path actionsOf(TestCluster cluster) {
    return Path.of(cluster.local().file().nodes(Role.LEDGER).getFirst().log() + ".actions");
  }

  @Test
  void aRestoredSubtreeHasThemUnderNewIds() throws IOException {
    commit(it -> it.addEditsBuilder().setId(0).addDrop(top));
    client.operator().setGrace(Duration.ofSeconds(1));
    await("all are reclaimed", () -> client.status().getObjectsReclaimed() == ids.size());
    client.operator().setGrace(GRACE);
    Path map = scratch.resolve("map");

    succeed(
        live,
        "restore-subtree",
        top,
        "--under",
        0,
        "--from",
        scratch.resolve("backup"),
        "--map",
        map);

    Map<Long, Long> newIds =
        Files.readAllLines(map).stream()
            .map(line -> line.split(" ", 2))
            .collect(Collectors.toMap(it -> Long.valueOf(it[0]), it -> Long.valueOf(it[1])));
    assertHasAll(client, id -> newIds.getOrDefault(id, id));
  }

  private static void createObjectsAtTheLimits() {
    create(List.of(), LARGEST_BODY);
    create(Collections.nCopies(Api.MAX_REFS, top), LARGEST_BODY - Long.BYTES * Api.MAX_REFS);
    // A commit has room for ten references beside this body, and edits give it twenty-two.
    long grown = create(List.of(top, top), LARGEST_BODY - 10 * Long.BYTES);
    commit(it -> it.addEditsBuilder().setId(grown).addAllAdd(ids.subList(1, 11)));
    commit(it -> it.addEditsBuilder().setId(grown).addAllAdd(ids.subList(11, 21)));
  }

  private static void commitAtRandom() {
    long id = ids.get(RANDOM.nextInt(ids.size()));
    List<Long> distinct = someIds().stream().distinct().toList();
    CommitRequest.Builder write = CommitRequest.newBuilder();
    write
        .addWritesBuilder()
        .setId(id)
        .setVersion(client.read(id).getVersion())
        .addAllRefs(someIds())
        .setData(body(RANDOM.nextInt(3) * 5_000));
    switch (RANDOM.nextInt(7)) {
      case 0 -> client.commit(write.build());
      case 1 -> {
        write.setRequestId(client.newRequestId());
        client.prepare(
            PrepareRequest.newBuilder()
                .setRequestId(write.getRequestId())
                .addAllWrites(write.getWritesList())
                .build());
        client.finish(write.getRequestId());
      }
      case 2 -> client.operator().undo(client.commit(write.build()));
      case 3 -> commit(it -> it.addEditsBuilder().setId(id).addAllAdd(distinct));
      case 4 -> commit(it -> it.addEditsBuilder().setId(id).addAllDrop(distinct));
      case 5 -> commitInParts(write.build());
      default -> client.operator().relink(List.of(create(distinct, 0)), id);
    }
  }

  private static void commitInParts(CommitRequest whole) {
    String requestId = client.newRequestId();
    long part =
        client
            .stage(
                StageRequest.newBuilder()
                    .setRequestId(requestId)
                    .addAllWrites(whole.getWritesList())
                    .build())
            .getPart();
    client.prepare(PrepareRequest.newBuilder().setRequestId(requestId).addParts(part).build());
    client.finish(requestId);
  }

  private static List<Long> someIds() {
    return RANDOM.ints(1 + RANDOM.nextInt(8), 0, ids.size()).mapToObj(ids::get).toList();
  }

  private static long create(List<Long> refs, int bytes) {
    long id = client.newId();
    commit(it -> it.addWritesBuilder().setId(id).addAllRefs(refs).setData(body(bytes)));
    ids.add(id);
    return id;
  }

  private static ByteString body(int size) {
    byte[] bytes = new byte[size];
    RANDOM.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static void commit(Consumer<CommitRequest.Builder> content) {
    CommitRequest.Builder request = CommitRequest.newBuilder();
    content.accept(request);
    client.commit(request.build());
  }

  private static void assertHasAll(WinnowClient database, LongUnaryOperator newId) {
    accepted.forEach(
        (id, object) ->
            assertThat(digest(database.read(newId.applyAsLong(id)), same -> same))
                .as("object %d", id)
                .isEqualTo(digest(object, newId)));
  }

  /** The objects themselves are too large for a failure's message. */
  private static HashCode digest(StoredObject object, LongUnaryOperator newId) {
    Hasher hasher = Hashing.sha256().newHasher().putInt(object.getStateValue());
    object.getRefsList().forEach(ref -> hasher.putLong(newId.applyAsLong(ref)));
    return hasher.putBytes(object.getData().asReadOnlyByteBuffer()).hash();
  }

  private static void succeed(TestCluster cluster, Object... words) {
    Object[] target = {"--dir", cluster.local().dir()};
    var output = command(ObjectArrays.concat(words, target, Object.class));
    assertThat(output.exitCode()).as(output.err()).isZero();
  }

  private static TestCluster newCluster() {
    return TestCluster.throwaway(scratch, TestCluster.smallest().memoryMib(1024));
  }
}
