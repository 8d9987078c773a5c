package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.platform.SetupFailure;
import winnow.platform.net.Address;

class NodeSettingsTest {
  private final Map<String, String> text =
      new HashMap<>(
          Map.of(
              "role", "ledger",
              "dir", "data",
              "address", "127.0.0.1:7001",
              "ledgers", "127.0.0.1:7001, 127.0.0.2:7001, 127.0.0.3:7001",
              "secret", "secret.json"));

  @Test
  void fiveSettingsAreEnough() {
    NodeSettings node = NodeSettings.parse(text);

    assertThat(node.name()).isEqualTo("ledger-127.0.0.1:7001");
    assertThat(node.rack()).isEqualTo("127.0.0.1");
    assertThat(node.grace()).isEqualTo(Duration.ofMinutes(10));
    assertThat(node.listensOn()).map(Address::port).containsExactly(7001, 7002);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          role       | leger                         | is not one of
          address    | 127.0.0.1                     | HOST:PORT
          ledgers    | [a:1]:7001,b:7001,c:7001      | HOST:PORT
          address    | 127.0.0.1:70000               | HOST:PORT
          address    | 127.0.0.4:7001                | among the ledgers
          ledgers    | 127.0.0.1:7001,127.0.0.1:7001 | each ledger member once
          grace      | 99ms                          | between 100 ms and 30 days
          grace      | 31d                           | between 100 ms and 30 days
          partitions | many                          | not a number
          name       | two words                     | letters, digits
          dir        | ''                            | the path is empty
          dir        | ~/store                       | only a shell
          dir        | $DATA/store                   | only a shell
          dir        | “/data”                       | only a shell
          log        | ''                            | the path is empty
          secret     | ~/secret.json                 | only a shell
          rak        | 7                             | unknown settings: [rak]
          """)
  void aWrongSettingIsRefusedWithItsCause(String key, String value, String cause) {
    text.put(key, value);

    assertThatThrownBy(() -> NodeSettings.parse(text))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining(cause);
  }

  @Test
  void theDefaultNameOfAnIpv6NodeCanBeGivenAsItsName() {
    text.putAll(Map.of("role", "store", "address", "[::1]:7001"));
    text.put("name", NodeSettings.parse(text).name());

    assertThatNoException().isThrownBy(() -> NodeSettings.parse(text));
  }

  @Test
  void aLedgerHostWithAnUnderscoreIsRefusedByName() {
    text.put("ledgers", "127.0.0.1:7001, ledger_2:7001, 127.0.0.3:7001");

    assertThatThrownBy(() -> NodeSettings.parse(text))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining("ledger_2");
  }

  @Test
  void ledgerHostsMayBeNamesAndIpv6Addresses() {
    text.put("ledgers", "127.0.0.1:7001, Ledger-2.example:7001, [2001:db8::3]:7001");

    assertThat(NodeSettings.parse(text).ledgers()).hasSize(3);
  }

  @Test
  void aStoreAndACollectorFitFourGibibytesTogether() {
    Share each = new Share(1, 4096).inFleet(Role.STORE);

    assertThat(2 * (each.heapMib(Role.STORE) + each.tablesMib(Role.STORE))).isBetween(2048, 3072);
  }

  @ParameterizedTest
  @ValueSource(strings = {"500ms", "5s", "90s", "10m", "2h", "7d"})
  void aDurationReadsBackAsWritten(String written) {
    assertThat(Durations.format(Durations.parse(written))).isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "s", "-5s", "1.5m", "5 s", "10M", "99999999999999999999d"})
  void aMistypedDurationIsNotGuessed(String written) {
    assertThatThrownBy(() -> Durations.parse(written)).hasMessageContaining("is not a duration");
  }
}
