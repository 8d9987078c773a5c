/** Stories of freeing a store's disk space. */
package winnow.simulator.story.space;
