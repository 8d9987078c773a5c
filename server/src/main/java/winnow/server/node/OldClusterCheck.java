package winnow.server.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import winnow.model.codec.Codec;
import winnow.model.message.LedgerCalls;
import winnow.platform.RealHost;
import winnow.platform.SetupFailure;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;
import winnow.runtime.ClusterVersion;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Keeps a node from starting beside a cluster that is too old for a rolling upgrade. It asks before
 * the node's folder is touched, and in a schema that the older programs can read.
 */
final class OldClusterCheck {
  private static final long PATIENCE_MS = 2_000;

  private OldClusterCheck() {}

  /** Throws {@link SetupFailure} if such a cluster's leader answers. After a stop, none does. */
  static void require(List<Address> ledgers, Secret secret) {
    CompletableFuture<Boolean> isOld = new CompletableFuture<>();
    try (RealHost host =
        RealHost.visitor(secret, ledgers, 1, (_, cause) -> isOld.completeExceptionally(cause))) {
      host.addressing().clusterVersion().resume(Codec.BASE_SCHEMA, _ -> {});
      Loop loop = host.newLoop("old-cluster-check");
      loop.spawn(() -> isOld.complete(anyIsOld(host.network(loop), ledgers)));
      if (isOld.join()) {
        throw new SetupFailure(ClusterVersion.CLUSTER_TOO_OLD + ".");
      }
    } catch (CompletionException e) {
      if (e.getCause() instanceof ClusterVersion.ProgramTooOld tooOld) {
        throw new SetupFailure(tooOld.getMessage() + ".", e);
      }
      throw e;
    }
  }

  private static boolean anyIsOld(Network network, List<Address> ledgers) {
    return ledgers.stream()
        .map(it -> network.call(it.toString(), new LedgerCalls.GetNewest(), PATIENCE_MS))
        .toList()
        .stream()
        .anyMatch(OldClusterCheck::isOld);
  }

  private static boolean isOld(Promise<?> answer) {
    try {
      answer.await();
      return false;
    } catch (Unavailable e) {
      return e.getMessage().equals(ClusterVersion.CLUSTER_TOO_OLD);
    }
  }
}
