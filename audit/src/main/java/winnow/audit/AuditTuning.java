package winnow.audit;

/**
 * The values at which an audit cuts its requests and gives up on them. No finding may depend on
 * them, so the simulator draws them small enough to bind on small graphs.
 *
 * @param requestIds ids that one request asks a copy to look up
 * @param suspectIds missed orphans in one Suspect record
 * @param callTimeoutMs how long a copy has for each attempt at a request
 */
public record AuditTuning(int requestIds, int suspectIds, long callTimeoutMs) {
  public static final AuditTuning STANDARD = new AuditTuning(65_536, 50_000, 20_000);
}
