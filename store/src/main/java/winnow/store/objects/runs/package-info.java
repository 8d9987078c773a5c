/**
 * Small old versions, stored in runs that are written once and dropped whole. Start at {@link
 * VersionRuns}.
 */
package winnow.store.objects.runs;
