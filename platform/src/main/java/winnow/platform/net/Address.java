package winnow.platform.net;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.Optional;
import winnow.platform.SetupFailure;

/** Where a process listens, written as {@code host:port}. */
public record Address(String host, int port) {

  public static Address parse(String text) {
    try {
      HostAndPort parsed = HostAndPort.fromString(text);
      if (!parsed.getHost().isEmpty() && parsed.getPortOrDefault(0) > 0) {
        // This refuses a host in brackets that has a port of its own.
        HostAndPort whole = HostAndPort.fromParts(parsed.getHost(), parsed.getPort());
        return new Address(whole.getHost(), whole.getPort());
      }
    } catch (IllegalArgumentException e) {
      // The message below says what is expected.
    }
    throw new IllegalArgumentException("'" + text + "' is not an address; write it as HOST:PORT");
  }

  /** Looks the host up. Blocks. */
  public InetAddress resolve() {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new SetupFailure("the host name in " + this + " is not known.", e);
    }
  }

  public boolean isLoopback() {
    return resolve().isLoopbackAddress();
  }

  /** Why this machine cannot listen here now, if it cannot. */
  public Optional<String> obstacle() {
    try (ServerSocket probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(new InetSocketAddress(resolve(), port));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("cannot listen on port " + port + " of " + host + ": " + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }
}
