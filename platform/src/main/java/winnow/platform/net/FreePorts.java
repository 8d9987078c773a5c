package winnow.platform.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;

/**
 * Finds ports for throwaway clusters, so that those of different processes never share one.
 *
 * <p>It is not enough to try a port: it looks free while its node starts or is down. So the ports
 * are divided into blocks, and each block has a guard port outside them. Whoever listens on the
 * guard owns the block.
 */
public final class FreePorts {
  /** Browsers refuse some ports below this, and a gateway serves the status page. */
  private static final int FIRST_GUARD = 10_100;

  /** These end below 16,384, from where some hosts give ports to outgoing connections. */
  private static final int BLOCKS = 190;

  private static final int BLOCK_PORTS = 32;

  /** For nodes that are added later. */
  private static final int SPARE_PORTS = 12;

  private record Guard(Path owner, ServerSocket socket) {}

  private static final List<Guard> guards = new ArrayList<>();

  private FreePorts() {}

  /**
   * The first of so many ports in a row. They are the folder's until it is deleted or this process
   * ends.
   */
  public static synchronized int reserve(Path owner, int length) {
    release(guards.stream().filter(guard -> !Folders.exists(guard.owner)).toList());
    int blocks = Math.ceilDiv(length + SPARE_PORTS, BLOCK_PORTS);
    int places = BLOCKS - blocks + 1;
    int offset = ThreadLocalRandom.current().nextInt(BLOCKS);
    for (int attempt = 0; attempt < places; attempt++) {
      int block = (offset + attempt) % places;
      int first = FIRST_GUARD + BLOCKS + block * BLOCK_PORTS;
      int held = guards.size();
      // A cluster may outlive the process that reserved its ports.
      if (IntStream.range(block, block + blocks).allMatch(each -> guard(owner, each))
          && IntStream.range(first, first + blocks * BLOCK_PORTS)
              .allMatch(port -> new Address("127.0.0.1", port).obstacle().isEmpty())) {
        return first;
      }
      release(List.copyOf(guards.subList(held, guards.size())));
    }
    throw new SetupFailure("found no " + length + " free ports in a row. Choose them with --port.");
  }

  private static boolean guard(Path owner, int block) {
    try {
      var socket = new ServerSocket(FIRST_GUARD + block, 1, InetAddress.getLoopbackAddress());
      return guards.add(new Guard(owner, socket));
    } catch (IOException taken) {
      return false;
    }
  }

  private static void release(List<Guard> ended) {
    guards.removeAll(ended);
    for (Guard guard : ended) {
      try {
        guard.socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
