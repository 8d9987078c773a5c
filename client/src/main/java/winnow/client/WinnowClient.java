package winnow.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.v1.AbortRequest;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.DeclareRequest;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.Failure;
import winnow.v1.FetchRequest;
import winnow.v1.FinishRequest;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.KeepRequest;
import winnow.v1.ListCommitsReply;
import winnow.v1.ListCommitsRequest;
import winnow.v1.ListVersionsReply;
import winnow.v1.ListVersionsRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;
import winnow.v1.StageReply;
import winnow.v1.StageRequest;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/**
 * A connection to a Winnow cluster, for any number of threads.
 *
 * <p>A call that gets no verdict is sent again, unchanged, to another gateway, until the {@link
 * Builder#timeout}. Every failure is a {@link WinnowException}.
 */
public final class WinnowClient implements AutoCloseable {
  /** The longest that the client asks a gateway to keep a call waiting. */
  static final int POLL_MS = 5_000;

  /** A gateway refuses a longer wait for changes. */
  private static final int MAX_WAIT_MS = 60_000;

  /** What a transaction's work returned, and the TID at which it took effect. */
  public record Committed<T>(T value, long tid) {}

  private final Gateways gateways;
  private final IdSupply ids;
  private final RequestDates dates =
      new RequestDates(() -> readAsync(ReadRequest.getDefaultInstance()));
  private final String requestPrefix = UUID.randomUUID() + "/";
  private final AtomicLong requests = new AtomicLong();
  private volatile boolean gatewaysTakeEdits;

  private WinnowClient(Builder settings) {
    this.gateways = new Gateways(settings);
    this.ids = new IdSupply(this::allocateAsync, settings.timeout);
  }

  /** A client with the default settings. Gateways are URLs such as {@code http://host:7400}. */
  public static WinnowClient connect(List<String> gateways, String token) {
    return builder(gateways, token).connect();
  }

  public static Builder builder(List<String> gateways, String token) {
    return builder(gateways, () -> token);
  }

  /**
   * For a token that is rotated. Calls ask the supplier about once a second, so it must be quick.
   * If it throws later, the last token is used.
   */
  public static Builder builder(List<String> gateways, Supplier<String> token) {
    return new Builder(gateways, token);
  }

  /** Consecutive unused ids. */
  public CompletableFuture<IdsReply> allocateAsync(int count) {
    return gateways.call(
        WinnowGrpc.getIdsMethod(), IdsRequest.newBuilder().setCount(count).build());
  }

  /** The first of {@code count} consecutive unused ids. */
  public long allocate(int count) {
    return Gateways.await(allocateAsync(count)).getFirst();
  }

  /** One unused id, usually with no round trip. */
  public CompletableFuture<Long> newIdAsync() {
    return ids.next();
  }

  public long newId() {
    return Gateways.await(newIdAsync());
  }

  public CompletableFuture<ReadReply> readAsync(ReadRequest request) {
    return gateways.read(request);
  }

  public ReadReply read(ReadRequest request) {
    return Gateways.await(readAsync(request));
  }

  /** A cheaper read at a TID that a reply has given, which can bring referents along. */
  public ReadReply fetch(FetchRequest request) {
    return Gateways.await(gateways.call(WinnowGrpc.getFetchMethod(), request));
  }

  /** Releases before 0.3.0 would ignore a commit's edits. Their replies name no history. */
  void noteRelease(ReadReply reply) {
    gatewaysTakeEdits = !reply.getHistory().isEmpty();
  }

  boolean gatewaysTakeEdits() {
    return gatewaysTakeEdits;
  }

  /** For objects that are known to be too large for a pipe. */
  ReadReply readLarge(ReadRequest request) {
    return Gateways.await(gateways.call(WinnowGrpc.getReadMethod(), request));
  }

  /** The newest state of one object. */
  public StoredObject read(long id) {
    return read(ReadRequest.newBuilder().addIds(id).build()).getObjects(0);
  }

  /** Like {@link #read(ReadRequest)}, with no references and no bodies. */
  public ReadReply versions(ReadRequest request) {
    return Gateways.await(gateways.call(WinnowGrpc.getVersionsMethod(), request));
  }

  /** One page of the change feed. */
  public ChangesReply changes(ChangesRequest request) {
    // A proxy ends a call that is silent for long, so a long wait is made of short ones.
    ChangesRequest.Builder next = request.toBuilder();
    int leftMs = request.getWaitMs();
    while (true) {
      int waitMs = leftMs > MAX_WAIT_MS ? leftMs : Math.min(leftMs, POLL_MS);
      ChangesRequest poll = next.setWaitMs(waitMs).build();
      Duration patience = gateways.attemptTimeout().plusMillis(waitMs);
      ChangesReply reply =
          Gateways.await(gateways.callSlow(WinnowGrpc.getChangesMethod(), poll, patience));
      leftMs -= waitMs;
      if (leftMs == 0 || reply.getCommitsCount() > 0) {
        return reply;
      }
      next.setAfter(reply.getTid()).setHistory(reply.getHistory());
    }
  }

  /** One page of the grace window's commits, newest first. An empty page is the end. */
  public ListCommitsReply listCommits(ListCommitsRequest request) {
    return Gateways.await(gateways.call(WinnowGrpc.getListCommitsMethod(), request));
  }

  /** The same for the versions of one object that can still be read. */
  public ListVersionsReply listVersions(ListVersionsRequest request) {
    return Gateways.await(gateways.call(WinnowGrpc.getListVersionsMethod(), request));
  }

  /** Follows the change feed from the commit after a TID, given the history that came with it. */
  public Subscription subscribe(long after, String history) {
    return new Subscription(gateways, after, history);
  }

  /** The same for a TID that came with no history, such as an export's. */
  public Subscription subscribe(long after) {
    return subscribe(after, "");
  }

  /** Starts a cache of about this size, with a thread that keeps it valid until it is closed. */
  public ObjectCache cache(long maxBytes) {
    return ObjectCache.start(this, maxBytes);
  }

  /**
   * Commits at most once, and gives the TID. A request without a request id gets a new one, as from
   * {@link #newDatedRequestId}. If you choose the id, set {@code after} too.
   */
  public CompletableFuture<CommitReply> commitAsync(CommitRequest request) {
    return isReady(request)
        ? gateways.commit(request)
        : withDate(request.getEditsCount(), tid -> gateways.commit(named(request, tid)));
  }

  public long commit(CommitRequest request) {
    CommitRequest named =
        isReady(request) ? request : named(request, awaitDate(request.getEditsCount()));
    return Gateways.await(gateways.commit(named), named.getRequestId()).getTid();
  }

  private static boolean isReady(CommitRequest request) {
    return !request.getRequestId().isEmpty() && request.getEditsCount() == 0;
  }

  private CommitRequest named(CommitRequest request, long newestTid) {
    long after = request.getAfter() == 0 ? newestTid : request.getAfter();
    return request.getRequestId().isEmpty()
        ? request.toBuilder().setRequestId(newRequestId(after)).setAfter(after).build()
        : request;
  }

  /** The date for a request with so many edits. */
  long awaitDate(int edits) {
    return Gateways.await(withDate(edits, CompletableFuture::completedFuture));
  }

  private <R> CompletableFuture<R> withDate(int edits, LongFunction<CompletableFuture<R>> send) {
    return dates.withDate(
        date ->
            edits > 0 && date.getHistory().isEmpty()
                ? CompletableFuture.failedFuture(
                    new WinnowException(
                        Failure.Error.INVALID,
                        "the cluster is older than 0.3.0, and would ignore the edits; upgrade it"))
                : send.apply(date.getTid()));
  }

  /** A request id that no other call has. It has no date, so give its request {@code after}. */
  public String newRequestId() {
    return requestPrefix + requests.incrementAndGet();
  }

  String newRequestId(long after) {
    return "after/" + after + "/" + newRequestId();
  }

  /**
   * A new request id for a call that is about to be made. It holds the newest TID, so however late
   * a copy comes, and from whichever process, it gets a true answer. This may wait for a read.
   */
  public String newDatedRequestId() {
    return newRequestId(awaitDate(0));
  }

  /**
   * Checks a transaction and locks its objects, or renews its lease. It needs a request id, which
   * is best taken from {@link #newDatedRequestId}.
   */
  public PrepareReply prepare(PrepareRequest request) {
    return Gateways.await(
        request.getEditsCount() == 0
            ? send(request)
            : withDate(request.getEditsCount(), tid -> send(request)),
        request.getRequestId());
  }

  private CompletableFuture<PrepareReply> send(PrepareRequest request) {
    // With parts it is a small request for much work, which a repeat would only start again.
    return request.getPartsCount() == 0
        ? gateways.call(WinnowGrpc.getPrepareMethod(), request)
        : gateways.callSlow(
            WinnowGrpc.getPrepareMethod(),
            request,
            gateways.attemptTimeout().multipliedBy(1L + request.getPartsCount()));
  }

  /**
   * Like {@link #transact}, but only prepares what the work wrote. Even if it wrote nothing, what
   * it read stays locked against writers. What is too large for one request goes in parts.
   */
  public <T> PreparedTransaction<T> prepare(Duration lease, Function<Transaction, T> work) {
    return Conflicts.retry(gateways.timeout(), () -> PreparedTransaction.of(this, lease, work));
  }

  /** Keeps one part of a transaction that is too large for one request, until it is prepared. */
  public StageReply stage(StageRequest request) {
    return Gateways.await(
        gateways.call(WinnowGrpc.getStageMethod(), request), request.getRequestId());
  }

  /** Keeps the orphans among these, for a transaction whose parts a full disk refuses. */
  public void keep(KeepRequest request) {
    Gateways.await(gateways.call(WinnowGrpc.getKeepMethod(), request));
  }

  /**
   * Commits a prepared transaction and gives its TID, or fails as {@code EXPIRED}. It may be
   * repeated.
   */
  public long finish(String requestId) {
    return finish(requestId, 0);
  }

  /**
   * The same after a forced recovery, for a transaction that you have not aborted.
   *
   * @param recovery from {@link WinnowException#recovery}
   */
  public long finish(String requestId, long recovery) {
    FinishRequest request =
        FinishRequest.newBuilder().setRequestId(requestId).setRecovery(recovery).build();
    return Gateways.await(gateways.call(WinnowGrpc.getFinishMethod(), request), requestId).getTid();
  }

  /**
   * Ends a transaction and bars its request id. If it has committed already, this gives its TID.
   */
  public OptionalLong abort(String requestId) {
    AbortRequest request = AbortRequest.newBuilder().setRequestId(requestId).build();
    long tid =
        Gateways.await(gateways.call(WinnowGrpc.getAbortMethod(), request), requestId).getTid();
    return tid == 0 ? OptionalLong.empty() : OptionalLong.of(tid);
  }

  public CompletableFuture<ReferrersReply> referrersAsync(ReferrersRequest request) {
    return gateways.call(WinnowGrpc.getReferrersMethod(), request);
  }

  public ReferrersReply referrers(ReferrersRequest request) {
    return Gateways.await(referrersAsync(request));
  }

  public CompletableFuture<StatusReply> statusAsync() {
    return gateways.call(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance());
  }

  public StatusReply status() {
    return Gateways.await(statusAsync());
  }

  /** What keeps an object, or when and why it went. */
  public ExplainReply explain(long id) {
    ExplainRequest request = ExplainRequest.newBuilder().setId(id).build();
    return Gateways.await(gateways.call(WinnowGrpc.getExplainMethod(), request));
  }

  /**
   * Tells the database, for good, that bodies name objects by id, and that each save takes its
   * references from them. It then refuses an operator's commands that change references or ids
   * alone.
   */
  public void declareBodiesHoldIds() {
    DeclareRequest request = DeclareRequest.newBuilder().setBodiesHoldIds(true).build();
    Gateways.await(gateways.call(WinnowGrpc.getDeclareMethod(), request));
  }

  /**
   * Runs the work and commits what it wrote. After a conflict it runs the work again on a newer
   * snapshot, until the timeout, so the work must have no other effect.
   */
  public <T> Committed<T> transact(Function<Transaction, T> work) {
    return Conflicts.retry(
        gateways.timeout(),
        () -> {
          Transaction transaction = new Transaction(this);
          T value = work.apply(transaction);
          return new Committed<>(value, transaction.commit());
        });
  }

  /** {@link #transact} for work that returns nothing. Returns the TID. */
  public long update(Consumer<Transaction> work) {
    return transact(
            transaction -> {
              work.accept(transaction);
              return true;
            })
        .tid();
  }

  public Attachments attachments() {
    return new Attachments(this);
  }

  public Operator operator() {
    return new Operator(gateways);
  }

  boolean isClosed() {
    return gateways.isClosed();
  }

  /** Calls that are under way fail as {@code UNAVAILABLE}. */
  @Override
  public void close() {
    gateways.close();
  }

  /** A client's settings. */
  public static final class Builder {
    /** Well inside the 10 minutes for which the cluster recognises a repeated commit. */
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(8);

    final List<URI> gateways;
    final TokenSource token;
    Duration timeout = Duration.ofSeconds(60);
    Duration attemptTimeout = Duration.ofSeconds(2);
    int connectionsPerGateway = 1;
    boolean directCallbacks;
    @Nullable Path trustedCertificates;

    private Builder(List<String> gateways, Supplier<String> token) {
      require(!gateways.isEmpty(), "give at least one gateway's URL");
      this.gateways = gateways.stream().map(Builder::url).toList();
      this.token = new TokenSource(token);
    }

    /** How long a call is repeated before it fails as {@code UNAVAILABLE}. Default: 60 s. */
    public Builder timeout(Duration timeout) {
      require(
          timeout.toMillis() > 0 && timeout.compareTo(MAX_TIMEOUT) <= 0,
          "the timeout must be from 1 ms to 8 minutes, or a commit could be made twice");
      this.timeout = timeout;
      return this;
    }

    /**
     * How long a gateway may be silent before the call goes to another. Large requests get longer,
     * and each silence doubles it for that call. Default: 2 s.
     */
    public Builder attemptTimeout(Duration attemptTimeout) {
      require(attemptTimeout.toMillis() > 0, "the attempt timeout must be at least 1 ms");
      this.attemptTimeout = attemptTimeout;
      return this;
    }

    /** Default: 1, which carries any number of calls at once. */
    public Builder connectionsPerGateway(int connections) {
      require(connections > 0, "a gateway needs at least one connection");
      this.connectionsPerGateway = connections;
      return this;
    }

    /** Completes futures on the network's threads: faster, but callbacks must never block. */
    public Builder directCallbacks() {
      this.directCallbacks = true;
      return this;
    }

    /** A PEM file of authorities to trust for {@code https} gateways, instead of the JDK's. */
    public Builder trust(Path certificates) {
      this.trustedCertificates = certificates;
      return this;
    }

    /** Connections open on first use. */
    public WinnowClient connect() {
      return new WinnowClient(this);
    }

    private static URI url(String text) {
      URI url = URI.create(text);
      require(
          ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
              && url.getHost() != null,
          "'"
              + text
              + "' is not a gateway's URL, such as http://127.0.0.1:7400. A host name may not have '_'");
      return url;
    }

    private static void require(boolean condition, String message) {
      if (!condition) {
        throw new IllegalArgumentException(message);
      }
    }
  }
}
