package winnow.consensus;

import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Raft's connections stay open and carry nothing more, as after a network fault. */
class SilentLinkTest {
  @TempDir Path root;
  private final List<Closeable> sockets = new CopyOnWriteArrayList<>();
  private final List<Relay> raftRelays = new ArrayList<>();
  private Members members;

  @BeforeEach
  void startBehindRelays() throws IOException {
    members = new Members(root, 3);
    for (String address : members.addresses) {
      String front = members.freeAddress();
      int from = HostAndPort.fromString(front).getPort();
      int to = HostAndPort.fromString(address).getPort();
      var _ = new Relay(from, to);
      raftRelays.add(new Relay(from + 1, to + 1));
      members.fronts.put(address, front);
    }
    members.startAll();
    members.commit("first");
    members.awaitAgreement();
  }

  @AfterEach
  void stop() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
    members.close();
  }

  @Test
  void theLeaderReachesAFollowerAgain() {
    raftRelays.get(members.follower()).silence();

    members.commit("after the fault");
    members.awaitAgreement();
  }

  /** Heartbeats have a connection of their own. */
  @Test
  void theLeaderReachesAFollowerAgainThatStillAnswersHeartbeats() {
    raftRelays.get(members.follower()).silenceTheNextThatCarriesMuch();

    members.commit("long ".repeat(20_000));
    members.awaitAgreement();
  }

  @Test
  void candidatesReachTheirVotersAgain() {
    raftRelays.forEach(Relay::silence);
    members.await("the leader to give up", () -> members.anyLeader().isEmpty());

    members.commit("after the fault");
    members.awaitAgreement();
  }

  private interface Work {
    void run() throws IOException;
  }

  /** Passes on the bytes of the connections that were made since it was last silenced. */
  private final class Relay {
    private final AtomicInteger silencings = new AtomicInteger();
    private final AtomicBoolean awaitsMuch = new AtomicBoolean();

    Relay(int from, int to) throws IOException {
      ServerSocket listener = new ServerSocket(from, 50, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      background(
          () -> {
            while (true) {
              Socket caller = listener.accept();
              background(() -> join(caller, to));
            }
          });
    }

    void silence() {
      silencings.incrementAndGet();
    }

    void silenceTheNextThatCarriesMuch() {
      awaitsMuch.set(true);
    }

    private void join(Socket caller, int port) throws IOException {
      int born = silencings.get();
      try (caller;
          Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
        sockets.add(caller);
        background(() -> pass(callee, caller, born));
        pass(caller, callee, born);
      }
    }

    private void pass(Socket from, Socket to, int born) throws IOException {
      byte[] bytes = new byte[8192];
      to.setTcpNoDelay(true);
      boolean silent = false;
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        silent |= count == bytes.length && awaitsMuch.getAndSet(false);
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
