package winnow.ledger.placement;

import winnow.model.Role;

/**
 * How long the log waits for a node that is down, and how much of it is kept for one. A node that
 * returns later fetches what it missed from its peers.
 *
 * @param storeMs short, since a store's part of the log has bodies
 * @param collectorMs enough for a reboot, since comparing an index with a peer's reads all of it
 */
public record LogPatience(long storeMs, long collectorMs) {
  public static final LogPatience STANDARD = new LogPatience(60_000, 900_000);

  long forRole(Role role) {
    return role == Role.STORE ? storeMs : collectorMs;
  }
}
