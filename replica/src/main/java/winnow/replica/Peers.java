package winnow.replica;

import java.util.List;
import winnow.model.Member;

/**
 * Who a node is and where it finds the cluster.
 *
 * @param ledgers the ledger's members as this node was told them. They may have changed since
 */
public record Peers(Member self, List<String> ledgers) {
  public List<String> others(List<String> addresses) {
    return addresses.stream().filter(address -> !address.equals(self.address())).toList();
  }
}
