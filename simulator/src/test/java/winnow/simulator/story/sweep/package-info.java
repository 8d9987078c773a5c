/** Stories of finding orphans and reclaiming them. */
package winnow.simulator.story.sweep;
