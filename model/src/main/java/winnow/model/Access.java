package winnow.model;

import java.util.List;
import java.util.Locale;

/** What a bearer token allows. Each allows all that those before it do. The order is stored. */
public enum Access {
  /** The status and the metrics. */
  MONITORING,
  READER,
  /** Reads and commits. */
  APPLICATION,
  OPERATOR;

  /** The cluster's secret has one token for each of these, which goes by its {@link #word}. */
  public static final List<Access> SHARED = List.of(MONITORING, APPLICATION, OPERATOR);

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
