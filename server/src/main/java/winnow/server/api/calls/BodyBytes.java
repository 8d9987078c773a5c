package winnow.server.api.calls;

import java.util.List;
import java.util.Optional;
import winnow.model.message.DetachCalls;
import winnow.model.message.Status;
import winnow.model.message.Upkeep;
import winnow.v1.StatusReply;
import winnow.v1.StatusReplyOrBuilder;

/** Works out from the nodes' figures how many bytes are live, in the trash and in old versions. */
final class BodyBytes {
  private BodyBytes() {}

  /** The stores may have freed {@code goneBytes} that the collectors' figures still count. */
  static Optional<StatusReply.Bodies> of(StatusReplyOrBuilder status, long goneBytes) {
    List<StatusReply.Node> stores = caughtUp(status, "store");
    List<StatusReply.Node> collectors = caughtUp(status, "collector");
    if (stores.isEmpty() || collectors.isEmpty()) {
      return Optional.empty();
    }
    int partitions = status.getPartitions();
    long old = ofOneCopy(stores, Upkeep.OLD_VERSION_BYTES, partitions);
    long trash =
        status.getDetachedBytes() + ofOneCopy(collectors, DetachCalls.SMALL_BYTES, partitions);
    long live =
        ofOneCopy(stores, Upkeep.BODY_BYTES, partitions) - old - Math.max(0, trash - goneBytes);
    if (live < 0 || (trash > 0 && goneBytes == Status.Detached.UNKNOWN_BYTES)) {
      return Optional.empty();
    }
    return Optional.of(
        StatusReply.Bodies.newBuilder().setLive(live).setTrash(trash).setOldVersions(old).build());
  }

  private static List<StatusReply.Node> caughtUp(StatusReplyOrBuilder status, String role) {
    return status.getNodesList().stream()
        .filter(it -> it.getRole().equals(role) && it.getUp())
        .filter(it -> it.getCopies() > 0 && it.getServing() == it.getCopies())
        .toList();
  }

  private static long ofOneCopy(List<StatusReply.Node> nodes, String figure, int partitions) {
    double sum = nodes.stream().mapToLong(it -> it.getCountersOrDefault(figure, 0)).sum();
    return Math.round(
        sum * partitions / nodes.stream().mapToLong(StatusReply.Node::getCopies).sum());
  }
}
