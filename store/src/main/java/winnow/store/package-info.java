/**
 * One copy of one partition of the objects: headers in a sorted table, bodies in segment files.
 * Start at {@link Store}, which also names the stages by which space comes back.
 */
package winnow.store;
