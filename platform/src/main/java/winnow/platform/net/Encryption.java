package winnow.platform.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import winnow.platform.security.Identity;

/** TLS 1.3 between nodes. Each side must show the members' certificate. */
final class Encryption {
  private final SslContext accepting;
  private final SslContext connecting;

  Encryption(Identity identity) {
    accepting =
        build(
            SslContextBuilder.forServer(identity.keys()).clientAuth(ClientAuth.REQUIRE), identity);
    connecting = build(SslContextBuilder.forClient().keyManager(identity.keys()), identity);
  }

  void accept(Channel channel) {
    channel.pipeline().addLast(accepting.newHandler(channel.alloc()));
  }

  void connect(Channel channel, Address peer) {
    channel.pipeline().addLast(connecting.newHandler(channel.alloc(), peer.host(), peer.port()));
  }

  private static SslContext build(SslContextBuilder side, Identity identity) {
    try {
      return side.trustManager(identity.trustInMembers())
          .sslProvider(SslProvider.JDK)
          .protocols("TLSv1.3")
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
