/**
 * A whole cluster on one machine, for {@code winnow up} and for tests. Start at {@link
 * LocalCluster}.
 */
package winnow.server.local;
