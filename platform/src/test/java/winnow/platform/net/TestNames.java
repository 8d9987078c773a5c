package winnow.platform.net;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** The name server for hosts that end in ".test". The build turns off the JVM's cache of names. */
public final class TestNames extends InetAddressResolverProvider {
  static final Map<String, String> ADDRESSES = new ConcurrentHashMap<>();
  static final Semaphore FAILED_LOOK_UPS = new Semaphore(0);

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (!host.endsWith(".test")) {
          return configuration.builtinResolver().lookupByName(host, policy);
        }
        String address = ADDRESSES.get(host);
        if (address == null) {
          FAILED_LOOK_UPS.release();
          throw new UnknownHostException(host);
        }
        return Stream.of(InetAddresses.forString(address));
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "tests";
  }
}
