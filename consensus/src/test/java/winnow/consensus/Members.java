package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import winnow.platform.net.FreePorts;
import winnow.platform.security.Secret;
import winnow.runtime.Unavailable;

/** Ledger members in one process, on real files and sockets, and what they have acknowledged. */
final class Members implements Closeable {
  /** Three times the limit of a commit. */
  static final int HUGE_ENTRY_BYTES = 96 << 20;

  record Backup(int member, Path copy, Node.State saved) {}

  final Secret secret;
  final List<String> addresses = new ArrayList<>();
  final List<String> acknowledged = new ArrayList<>();

  /** Where one member reaches another, if not at that one's own address. */
  final Table<Integer, Integer, String> fronts = HashBasedTable.create();

  IntFunction<RatisConsensus.Tls> tls = _ -> null;
  private final Path root;
  private final Map<Integer, Node> running = new ConcurrentHashMap<>();
  private final Map<Integer, Node.State> saved = new HashMap<>();
  private int serial;

  Members(Path root, int size) {
    this(root, size, Secret.create(root));
  }

  private Members(Path root, int size, Secret secret) {
    this.root = root;
    this.secret = secret;
    addresses.addAll(freeAddresses(root, size));
  }

  /** All running and proven, with the one entry "first". */
  static Members started(Path root, int size) {
    return started(root, size, Secret.create(root));
  }

  static Members started(Path root, int size, Secret secret) {
    Members members = new Members(root, size, secret);
    members.startAll();
    members.commit("first");
    members.awaitAgreement();
    return members;
  }

  /** Nothing takes them while their member is down. A member also listens on the next port. */
  static List<String> freeAddresses(Path owner, int count) {
    int first = FreePorts.reserve(owner, 2 * count);
    return IntStream.range(0, count).mapToObj(i -> "127.0.0.1:" + (first + 2 * i)).toList();
  }

  String freeAddress() {
    return freeAddresses(root, 1).getFirst();
  }

  Path folder(int member) {
    return root.resolve("member-" + member);
  }

  Node node(int member) {
    return running.get(member);
  }

  void startAll() {
    IntStream.range(0, addresses.size()).filter(i -> node(i) == null).forEach(this::start);
  }

  Node start(int member) {
    List<String> seen = new ArrayList<>(addresses);
    fronts.row(member).forEach(seen::set);
    return start(member, seen);
  }

  Node start(int member, List<String> seen) {
    var settings =
        new RatisConsensus.Settings(
            folder(member), "cluster", addresses.get(member), seen, tls.apply(member));
    running.put(
        member,
        new Node(settings, secret, saved.getOrDefault(member, Node.State.NEW), this::stateOf));
    return node(member);
  }

  private Node.State stateOf(String address) {
    Node node = node(addresses.indexOf(address));
    if (node == null) {
      throw new Unavailable(address + " is down");
    }
    return node.state();
  }

  void stop(int member) throws IOException {
    Node node = running.remove(member);
    node.close();
    saved.put(member, node.saved);
  }

  /** As a node stops when it is asked to. */
  void retire(int member) throws IOException {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    node(member).consensus.retire(() -> done.complete(true));
    done.join();
    stop(member);
  }

  /** Starts a further node, and makes it a member. */
  void add() {
    List<String> wanted = new ArrayList<>(listed());
    addresses.add(freeAddress());
    wanted.add(addresses.getLast());
    start(addresses.size() - 1);
    changeUntil(wanted);
  }

  void rejoin(int member) {
    List<String> wanted = new ArrayList<>(listed());
    wanted.add(addresses.get(member));
    changeUntil(wanted);
  }

  /** Removes the member, and then stops it. */
  void remove(int member) throws IOException {
    List<String> wanted = new ArrayList<>(listed());
    wanted.remove(addresses.get(member));
    changeUntil(wanted);
    if (node(member) != null) {
      stop(member);
    }
  }

  private List<String> listed() {
    var list = node(leader()).members();
    return list.isChanged() ? list.addresses() : List.copyOf(addresses);
  }

  private void changeUntil(List<String> wanted) {
    await(
        "the members " + wanted,
        () -> {
          int leader = leader();
          var list = node(leader).members();
          if (Set.copyOf(list.addresses()).equals(Set.copyOf(wanted))) {
            return !list.isChanging();
          }
          try {
            change(leader, wanted);
          } catch (CompletionException e) {
            assertThat(e).hasCauseInstanceOf(Unavailable.class);
          }
          return false;
        });
  }

  /** One attempt. A leader that is not wanted only hands over. */
  void change(int leader, List<String> wanted) {
    Node node = node(leader);
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    node.loop.spawn(
        () -> {
          try {
            if (wanted.contains(addresses.get(leader))) {
              node.consensus.changeMembers(wanted);
            } else {
              node.consensus.handOver();
            }
            done.complete(true);
          } catch (Unavailable e) {
            done.completeExceptionally(e);
          }
        });
    done.join();
  }

  void wipe(int member) throws IOException {
    MoreFiles.deleteRecursively(folder(member));
    loseState(member);
  }

  void loseState(int member) {
    saved.remove(member);
  }

  Backup backUp(int member) throws IOException {
    Path copy = root.resolve("backup-" + serial++);
    Files.createDirectories(copy);
    for (Path path : MoreFiles.fileTraverser().breadthFirst(folder(member))) {
      Files.copy(
          path, copy.resolve(folder(member).relativize(path)), StandardCopyOption.REPLACE_EXISTING);
    }
    return new Backup(member, copy, saved.get(member));
  }

  void rollBack(Backup backup) throws IOException {
    wipe(backup.member());
    Files.move(backup.copy(), folder(backup.member()));
    saved.put(backup.member(), backup.saved());
  }

  /** Oldest first. */
  List<Path> segments(int member) {
    List<Path> segments = new ArrayList<>();
    MoreFiles.fileTraverser().breadthFirst(folder(member)).forEach(segments::add);
    segments.removeIf(path -> !path.getFileName().toString().startsWith("log_"));
    segments.sort(Comparator.comparingLong(Members::firstIndex));
    return segments;
  }

  private static long firstIndex(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replaceAll("^\\D+(\\d+).*", "$1"));
  }

  Optional<Integer> anyLeader() {
    return running.keySet().stream().filter(member -> node(member).leadingTerm != 0).findAny();
  }

  int leader() {
    int[] found = {-1};
    await("a leader", () -> (found[0] = anyLeader().orElse(-1)) >= 0);
    return found[0];
  }

  int follower() {
    int leader = leader();
    return running.keySet().stream().filter(member -> member != leader).findAny().orElseThrow();
  }

  void commit(String text) {
    commit(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Appends the entry, again under each new leader that lacks it, until it has committed. */
  void commit(byte[] entry) {
    String digest = Node.digest(entry);
    long[] triedIn = {0};
    await(
        "the commit of " + digest,
        () -> {
          Node leader = node(leader());
          long term = leader.leadingTerm;
          if (leader.entries().contains(digest)) {
            return true;
          }
          if (term > triedIn[0]) {
            triedIn[0] = term;
            leader.loop.execute(() -> leader.consensus.append(term, entry));
          }
          return false;
        });
    acknowledged.add(digest);
  }

  /**
   * Appends all at once, and returns the leader once it has committed {@code enough} of them. A new
   * leader gets those that follow as many as it has, so a hole or a repeat stays to be seen.
   */
  int pipeline(List<byte[]> entries, int enough) {
    long[] triedIn = {0};
    int[] last = {-1};
    await(
        enough + " commits",
        () -> {
          last[0] = leader();
          Node leader = node(last[0]);
          long term = leader.leadingTerm;
          int committed = leader.entries().size() - acknowledged.size();
          if (term > triedIn[0]) {
            triedIn[0] = term;
            for (byte[] entry : entries.subList(committed, entries.size())) {
              leader.loop.execute(() -> leader.consensus.append(term, entry));
            }
          }
          return committed >= enough;
        });
    return last[0];
  }

  /** Commits short entries until one has gone to every follower as a call. */
  void commitUntilDirect() {
    await(
        "direct appends",
        () -> {
          Node leader = node(leader());
          long before = leader.directAppends();
          commit("short " + serial++);
          return leader.directAppends() - before >= running.size() - 1;
        });
  }

  /** Enough to close three segments. */
  void commitMuch() {
    for (int i = 0; i < 14; i++) {
      commit(ByteBuffer.allocate(1_000_000).putInt(serial++).array());
    }
  }

  /** Every running member saves its state and cuts its log there. */
  void cutEverywhere() {
    awaitAgreement();
    running.values().forEach(node -> node.saveAndCut(Long.MAX_VALUE));
    await("the cut", () -> running.keySet().stream().allMatch(this::isCut));
  }

  /** An election starts further files, as does the age of the open one. No cut reaches those. */
  private boolean isCut(int member) {
    long cut = node(member).saved.place().index();
    return segments(member).stream().filter(file -> firstIndex(file) <= cut).count() <= 1;
  }

  /** Waits until all that run are proven and hold exactly what was acknowledged. */
  void awaitAgreement() {
    await(
        "agreement",
        () ->
            running.values().stream()
                .allMatch(
                    node -> node.proven() && node.entries().contains(acknowledged.getLast())));
    running.values().forEach(node -> assertThat(node.entries()).isEqualTo(acknowledged));
  }

  /** Watches for longer than several elections take. */
  void assertNoLeader() {
    await("the leader to give up", () -> anyLeader().isEmpty());
    long until = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    await("the watch", () -> anyLeader().isPresent() || System.nanoTime() > until);
    assertThat(anyLeader()).isEmpty();
  }

  void await(String what, BooleanSupplier condition) {
    waitUntil(
        what,
        () -> {
          for (Node node : running.values()) {
            if (node.failure.isDone()) {
              throw new AssertionError("a member stopped", node.failure.join());
            }
          }
          return condition.getAsBoolean();
        });
  }

  static void waitUntil(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("gave up waiting for " + what).isLessThan(deadline);
      LockSupport.parkNanos(2_000_000);
    }
  }

  void stopAll() throws IOException {
    for (int member : List.copyOf(running.keySet())) {
      stop(member);
    }
  }

  @Override
  public void close() throws IOException {
    stopAll();
  }
}
