/** Packs the index's rows into blocks, and stores those. It does not know what is inside a row. */
package winnow.collector.index.block;
