package winnow.consensus;

import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.protocol.TermIndex;
import winnow.runtime.Consensus.Place;

/** Converts between Ratis's places and the ledger's. */
final class Terms {
  private Terms() {}

  static Place place(TermIndex entry) {
    return new Place(entry.getTerm(), entry.getIndex());
  }

  /** On the wire, an empty log ends in term 0 at index 0 or -1. */
  static Place place(TermIndexProto entry) {
    return entry.getTerm() == 0 ? Place.START : new Place(entry.getTerm(), entry.getIndex());
  }

  static TermIndex termIndex(Place place) {
    return TermIndex.valueOf(place.term(), place.index());
  }
}
