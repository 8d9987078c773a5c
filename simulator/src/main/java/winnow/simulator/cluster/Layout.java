package winnow.simulator.cluster;

import winnow.collector.index.CollectorTuning;
import winnow.model.Role;

/** The shape of a cluster when it is founded. */
public record Layout(
    int ledgers,
    int relays,
    int stores,
    int collectors,
    int gateways,
    int partitions,
    long graceMs,
    CollectorTuning limits) {
  int count(Role role) {
    return switch (role) {
      case LEDGER -> ledgers;
      case RELAY -> relays;
      case STORE -> stores;
      case COLLECTOR -> collectors;
      case GATEWAY -> gateways;
    };
  }
}
