/**
 * The files of {@code winnow import} ({@link ImportFile}) and {@code winnow export} ({@link
 * Export}). A program can also load objects with no file, through {@link Import}.
 */
package winnow.backup;
