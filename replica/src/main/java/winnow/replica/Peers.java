package winnow.replica;

import java.util.List;
import winnow.model.Member;

/**
 * Who a node is and where it finds the cluster.
 *
 * @param ledgers the addresses of the ledger's members
 */
public record Peers(Member self, List<String> ledgers) {}
