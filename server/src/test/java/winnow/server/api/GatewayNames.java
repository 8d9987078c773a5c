package winnow.server.api;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Gives one host name two loopback addresses, always in the same order. */
public final class GatewayNames extends InetAddressResolverProvider {
  static final String BOTH = "gateways.test";

  @Override
  public InetAddressResolver get(Configuration system) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return host.equals(BOTH)
            ? Stream.of("127.0.0.1", "127.0.0.2").map(InetAddresses::forString)
            : system.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return system.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return BOTH;
  }
}
