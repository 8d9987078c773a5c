/**
 * The garbage collector. {@link IndexPartition} assembles it. An orphan goes through the packages
 * in this order: {@code analyser} notes the dropped reference, {@code index} queues the object for
 * a window, {@code search} finds it dead, {@code sweep} reclaims it if {@code safety} agrees, and
 * {@code purge} releases its own references.
 */
package winnow.collector;
