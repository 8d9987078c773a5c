package winnow.audit;

/**
 * The values at which an audit cuts its requests and gives up on them. No finding may depend on
 * them, so the simulator draws them small enough to bind on small graphs.
 *
 * @param requestIds ids that one request asks a copy to look up
 * @param suspectIds missed orphans in one Suspect record
 * @param callTimeoutMs how long a copy has for each attempt at a request
 * @param chainHops after so many hops that each marked little, the mark looks for shortcuts
 * @param sampleEvery those start from one object in so many, at most
 */
public record AuditTuning(
    int requestIds, int suspectIds, long callTimeoutMs, int chainHops, int sampleEvery) {
  public static final AuditTuning STANDARD = new AuditTuning(65_536, 50_000, 20_000, 128, 16);
}
