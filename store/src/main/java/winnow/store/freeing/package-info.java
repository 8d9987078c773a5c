/** Erasing what has died and returning its space. Start at {@code Cleaner}. */
package winnow.store.freeing;
