package winnow.simulator.cluster;

import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.codec.Codec;

/** The shape of a cluster when it is founded. */
public record Layout(
    int ledgers,
    int relays,
    int stores,
    int collectors,
    int gateways,
    int partitions,
    long graceMs,
    CollectorTuning limits,
    int clusterVersion) {
  public Layout(
      int ledgers,
      int relays,
      int stores,
      int collectors,
      int gateways,
      int partitions,
      long graceMs,
      CollectorTuning limits) {
    this(ledgers, relays, stores, collectors, gateways, partitions, graceMs, limits, Codec.SCHEMA);
  }

  /** As if its upgrade from an older release were not yet finalized. */
  public Layout atClusterVersion(int version) {
    return new Layout(
        ledgers, relays, stores, collectors, gateways, partitions, graceMs, limits, version);
  }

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
