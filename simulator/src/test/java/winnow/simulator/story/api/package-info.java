/** Stories of an application's calls: commits, locks, reads, lists and the feed. */
package winnow.simulator.story.api;
