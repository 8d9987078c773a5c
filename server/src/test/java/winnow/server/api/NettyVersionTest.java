package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.Version;
import org.junit.jupiter.api.Test;

class NettyVersionTest {
  /**
   * In 4.2.21 a growing buffer can overwrite others. Netty also serves the public port, and 4.2.7
   * has CVE-2026-33870 and CVE-2026-33871.
   */
  @Test
  void noDependencyBringsBackAnOlderNetty() {
    Version http = Version.identify().get("netty-codec-http");

    assertThat(Runtime.Version.parse(http.artifactVersion().replace(".Final", "")))
        .isGreaterThanOrEqualTo(Runtime.Version.parse("4.2.22"));
  }
}
