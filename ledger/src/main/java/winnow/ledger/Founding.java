package winnow.ledger;

import winnow.model.codec.Codec;

/**
 * What a new database starts with. An existing one takes these from its log.
 *
 * @param stores partitions are first placed once this many stores have joined
 * @param collectors the same for the index
 */
public record Founding(
    int partitions, long graceMs, int stores, int collectors, int clusterVersion) {
  public Founding(int partitions, long graceMs, int stores, int collectors) {
    this(partitions, graceMs, stores, collectors, Codec.SCHEMA);
  }
}
