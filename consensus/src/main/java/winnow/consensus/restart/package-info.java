/**
 * Keeps a member that lost its disk from undoing a commit. It knows nothing of Ratis. Start at
 * {@link RestartRule}.
 */
package winnow.consensus.restart;
