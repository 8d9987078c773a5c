/** Stories of what each commit detached: the judge, previews, the sweep limit and undo. */
package winnow.simulator.story.judge;
