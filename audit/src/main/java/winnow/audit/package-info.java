/**
 * The full collector, which checks the incremental one and shares no code with its sweeps. Start at
 * {@link Audit}.
 */
package winnow.audit;
