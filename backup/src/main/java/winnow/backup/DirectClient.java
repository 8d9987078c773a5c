package winnow.backup;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import winnow.model.IdSet;
import winnow.model.message.Announce;
import winnow.model.message.Request;
import winnow.model.message.UndoCalls;
import winnow.platform.RealHost;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;
import winnow.replica.Checkpoints;
import winnow.replica.Membership;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;
import winnow.server.local.ClusterFile;
import winnow.store.BulkCalls;
import winnow.transfer.Passes;
import winnow.transfer.TransferClient;
import winnow.transfer.TransferFailure;

/**
 * A process that calls a cluster's nodes directly, with its secret, without joining. Thread-safe.
 */
public final class DirectClient implements AutoCloseable {
  private static final int LANES = Math.min(8, Runtime.getRuntime().availableProcessors());

  private static final Duration LONGEST_START = Duration.ofSeconds(5);

  private final RealHost host;
  private final List<TransferClient> lanes = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();

  /** Fails if a loop dies, so that nothing is left waiting for it. */
  private final CompletableFuture<?> alive = new CompletableFuture<>();

  public DirectClient(List<Address> ledgers, Secret secret) {
    this(ledgers, onFatal -> RealHost.visitor(secret, ledgers, LANES, onFatal));
  }

  /** This one follows the file through a rotation. */
  public DirectClient(List<Address> ledgers, Path secretFile) {
    this(ledgers, onFatal -> RealHost.visitor(secretFile, ledgers, LANES, onFatal));
  }

  private DirectClient(
      List<Address> ledgers, Function<Thread.UncaughtExceptionHandler, RealHost> start) {
    host = start.apply((_, cause) -> alive.completeExceptionally(cause));
    Membership membership =
        Membership.visitor(host, ledgers.stream().map(Address::toString).toList());
    for (int i = 0; i < LANES; i++) {
      Loop loop = host.newLoop("visit-" + i);
      lanes.add(new TransferClient(loop, host.network(loop), membership.cluster(loop)));
    }
  }

  /** The cluster that {@code winnow up} started in this folder. */
  public static DirectClient local(Path dir) {
    return new DirectClient(ledgersRunningIn(dir), dir.resolve(Secret.FILE));
  }

  /** Throws a {@link TransferFailure} unless one of them runs in this very folder, or soon does. */
  public static List<Address> ledgersRunningIn(Path dir) {
    List<Address> ledgers = ClusterFile.read(dir).ledgers();
    try {
      if (!ClusterFile.awaitALedger(dir, LONGEST_START)) {
        throw new TransferFailure(
            "no ledger node of %s is running. Start it with 'winnow up' or 'winnow serve'"
                .formatted(dir));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ledgers;
  }

  @Override
  public void close() {
    host.close();
  }

  /** Runs the work in a fiber, on each loop in turn. */
  <T> CompletableFuture<T> start(Function<TransferClient, T> work) {
    TransferClient transferClient = lanes.get(Math.floorMod(turn.getAndIncrement(), LANES));
    CompletableFuture<T> result = new CompletableFuture<>();

    transferClient
        .loop()
        .spawn(
            () -> {
              try {
                result.complete(work.apply(transferClient));
              } catch (Unavailable | TransferFailure e) {
                result.completeExceptionally(e);
              }
            });
    return CompletableFuture.anyOf(result, alive).thenApply(_ -> result.join());
  }

  /** Waits for work that runs in a fiber. The cluster's failures are {@link TransferFailure}s. */
  public <T> T call(Function<TransferClient, T> work) {
    return await(start(work));
  }

  public <R> R askLedger(Request<R> request) {
    return call(transferClient -> transferClient.askLedger(request));
  }

  /** Has a ledger member log the command. */
  public void announce(String command) {
    askLedger(new Announce(System.getProperty("user.name") + "@" + machine().strip(), command));
  }

  /** This machine's name as the kernel gives it, with a line break, or nothing. */
  public static String machine() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname"));
    } catch (IOException e) {
      return "";
    }
  }

  /** Declares that bodies hold ids or, with false, only asks. Returns whether that is now so. */
  public boolean declare(boolean bodiesHoldIds) {
    return askLedger(new UndoCalls.Declare(bodiesHoldIds)).bodiesHoldIdsAt() != 0;
  }

  public <R> R askStore(Request<R> request) {
    return call(transferClient -> transferClient.askAnyCopy(request));
  }

  /** Hands over all ids that were reclaimed by a marker, on several threads. */
  public void readReclaimed(long marker, Consumer<IdSet> receiver) {
    Runnable release =
        call(
            transferClient -> {
              Checkpoints kept = Passes.keep(transferClient, marker);
              return () -> transferClient.loop().execute(kept::close);
            });
    try {
      Workers.each(
          call(TransferClient::partitions),
          Workers.READERS,
          partition ->
              Passes.inBatches(
                  from -> askStore(new BulkCalls.GetReclaimed(partition, marker, from)).ids(),
                  receiver));
    } finally {
      release.run();
    }
  }

  public static <T> T await(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Unavailable || e.getCause() instanceof TransferFailure) {
        throw new TransferFailure(String.valueOf(e.getCause().getMessage()));
      }
      Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
      throw e;
    }
  }
}
