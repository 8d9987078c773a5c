/**
 * The full collector, which checks the incremental one and shares no code with its sweeps. Start at
 * {@link Audit}.
 *
 * <p>It marks from the root over the stores' checkpoints, without the index, and needs one store
 * and one index copy of each partition. It then checks every mark of the judge, and a sample of the
 * ranks and supports.
 */
package winnow.audit;
