/** Only collectors send these calls, so unlike the rest of a build's they may change freely. */
package winnow.collector.rebuild.hints;
