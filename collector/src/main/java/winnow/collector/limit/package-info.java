/**
 * The sweep limit: counting one commit's orphans together, and waiting for their approval.
 *
 * <p>No orphan of a commit that is past the limit is reclaimed until that commit is approved,
 * however few are left. The question stands through elections, rebuilds and edits of the set. Once
 * every top has been reachable again, it is about what is left, and ends if that is within the
 * limit. Raising the limit answers it only while the limit stays so high.
 */
package winnow.collector.limit;
