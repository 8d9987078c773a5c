package winnow.consensus;

import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Stands in every connection from one member to another, so that a test can spoil it. */
final class Relays implements Closeable {
  private interface Work {
    void run() throws IOException;
  }

  private final List<Closeable> sockets = new CopyOnWriteArrayList<>();
  private final List<Relay> relays = new ArrayList<>();

  /** Call before the members start. */
  Relays(Members members) throws IOException {
    for (int caller = 0; caller < members.addresses.size(); caller++) {
      for (int callee = 0; callee < members.addresses.size(); callee++) {
        if (caller != callee) {
          String front = members.freeAddress();
          int from = HostAndPort.fromString(front).getPort();
          int to = HostAndPort.fromString(members.addresses.get(callee)).getPort();
          relays.add(new Relay(caller, callee, false, from, to));
          relays.add(new Relay(caller, callee, true, from + 1, to + 1));
          members.fronts.put(caller, callee, front);
        }
      }
    }
  }

  Stream<Relay> ofRaft() {
    return relays.stream().filter(relay -> relay.forRaft);
  }

  Stream<Relay> ofCalls() {
    return relays.stream().filter(relay -> !relay.forRaft);
  }

  Stream<Relay> from(int member) {
    return relays.stream().filter(relay -> relay.caller == member);
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  /** Passes on the bytes of the connections that were made since it was last silenced. */
  final class Relay {
    final int caller;
    final int callee;
    private final boolean forRaft;
    private final AtomicInteger silencings = new AtomicInteger();
    private final AtomicBoolean awaitsMuch = new AtomicBoolean();
    private volatile boolean carriesOnlyLittle;

    private Relay(int caller, int callee, boolean forRaft, int from, int to) throws IOException {
      this.caller = caller;
      this.callee = callee;
      this.forRaft = forRaft;
      ServerSocket listener = new ServerSocket(from, 50, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      background(
          () -> {
            while (true) {
              Socket accepted = listener.accept();
              background(() -> join(accepted, to));
            }
          });
    }

    void silence() {
      silencings.incrementAndGet();
    }

    void silenceTheNextThatCarriesMuch() {
      awaitsMuch.set(true);
    }

    /** As a path does that drops large packets. */
    void silenceAllThatCarryMuch() {
      carriesOnlyLittle = true;
    }

    private void join(Socket accepted, int port) throws IOException {
      int born = silencings.get();
      try (accepted;
          Socket onward = new Socket(InetAddress.getLoopbackAddress(), port)) {
        sockets.add(accepted);
        background(() -> pass(onward, accepted, born));
        pass(accepted, onward, born);
      }
    }

    private void pass(Socket from, Socket to, int born) throws IOException {
      byte[] bytes = new byte[8192];
      to.setTcpNoDelay(true);
      boolean silent = false;
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        silent |= count == bytes.length && (carriesOnlyLittle || awaitsMuch.getAndSet(false));
        if (!silent && born == silencings.get()) {
          to.getOutputStream().write(bytes, 0, count);
        }
      }
    }

    private static void background(Work work) {
      Thread.startVirtualThread(
          () -> {
            try {
              work.run();
            } catch (IOException e) {
              // One end has closed.
            }
          });
    }
  }
}
