/**
 * Erasing what has died and returning its space. Start at {@code Cleaner}.
 *
 * <p>Cleaning writes at most 32 bytes for each byte that it returns, or 256 for a plan with time to
 * spare. So a small lone body is at first only zeroed. Its space comes back when more dies near it,
 * or at leisure. A plan for a large set is only a hint: a restart plans again, and the purge frees
 * whatever no plan has freed.
 */
package winnow.store.freeing;
