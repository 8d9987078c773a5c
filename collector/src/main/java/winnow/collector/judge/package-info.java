/**
 * Decides, once and in order, what each commit cut off from the root and what it linked again.
 * Everything else that needs to know looks at the marks that its verdicts leave.
 */
package winnow.collector.judge;
