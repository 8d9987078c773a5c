/** Stories of crashes, outages, damaged disks and lost histories. */
package winnow.simulator.story.failure;
