/**
 * The everyday load: {@link Editors} at a fixed rate, on a {@link Library} of folders and
 * documents.
 */
package winnow.testkit.editorial;
