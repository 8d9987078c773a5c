package winnow.audit;

import it.unimi.dsi.fastutil.HashCommon;
import winnow.model.view.StoreView;

/** The hashes that stores and index replicas sum, so that the auditor need not move their rows. */
final class Hashes {
  private Hashes() {}

  static long edge(long from, long to) {
    return then(then(0, from), to);
  }

  static long row(long id, int size, long[] ids) {
    long hash = edge(id, size);
    for (long each : ids) {
      hash = then(hash, each);
    }
    return hash;
  }

  static long contents(StoreView.Header header) {
    return then(
        then(row(header.id(), header.size(), header.refs()), header.version()),
        header.bodyChecksum());
  }

  private static long then(long hash, long value) {
    return HashCommon.murmurHash3(hash * 0x9E3779B97F4A7C15L + value + 1);
  }
}
