/** Finds what the root of an import file does not reach, before the file is loaded. */
package winnow.backup.reach;
