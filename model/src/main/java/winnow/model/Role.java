package winnow.model;

import java.util.Locale;

/** What a node does. The order is part of the disk format. */
public enum Role {
  LEDGER,
  RELAY,
  STORE,
  COLLECTOR,
  GATEWAY;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
