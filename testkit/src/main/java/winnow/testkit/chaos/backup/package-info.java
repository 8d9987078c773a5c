/** A continuous backup that is killed again and again, and restores from it. */
package winnow.testkit.chaos.backup;
