package winnow.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import winnow.platform.net.Address;
import winnow.platform.net.Transport;
import winnow.platform.security.Secret;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/** Real hosts of one cluster, on free loopback ports. */
public final class Hosts implements AutoCloseable {
  /** A host with one loop. */
  public record Node(RealHost host, Loop loop, Network network, String address) {
    /** Runs the body in a fiber, and returns or throws what it does. */
    public <T> T call(Supplier<T> body) {
      CompletableFuture<Supplier<T>> outcome = new CompletableFuture<>();
      loop.spawn(
          () -> {
            try {
              T result = body.get();
              outcome.complete(() -> result);
            } catch (RuntimeException | AssertionError e) {
              outcome.complete(
                  () -> {
                    throw e;
                  });
            }
          });
      return outcome.orTimeout(2, TimeUnit.MINUTES).join().get();
    }

    public void run(Runnable body) {
      call(
          () -> {
            body.run();
            return true;
          });
    }
  }

  public final BlockingQueue<Throwable> fatal = new LinkedBlockingQueue<>();
  public final Secret secret;
  private final Path folder;
  private final List<Node> running = new ArrayList<>();

  public Hosts(Path folder) {
    this.folder = folder;
    secret = Secret.create(folder);
  }

  public static Address freeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Node start() {
    return start(freeAddress());
  }

  public Node start(Address address) {
    return start(new Transport.Settings(address, secret, Optional.empty(), 1000));
  }

  public Node start(Transport.Settings network) {
    RealHost host =
        new RealHost(
            new RealHost.Settings(
                folder.resolve("node-" + network.address()),
                network,
                2,
                32 << 20,
                (_, failure) -> fatal.add(failure)));
    Loop loop = host.newLoop("test");
    running.add(new Node(host, loop, host.network(loop), network.address().toString()));
    return running.getLast();
  }

  public void stop(Node node) {
    running.removeIf(it -> it.host().equals(node.host()));
    node.host().close();
  }

  @Override
  public void close() {
    List.copyOf(running).forEach(this::stop);
    assertThat(fatal).isEmpty();
  }
}
