package winnow.platform.security;

/** What a bearer token allows. Each allows all that those before it do. */
public enum Access {
  /** The status and the metrics. */
  MONITORING,
  /** Reads and commits. */
  APPLICATION,
  OPERATOR
}
