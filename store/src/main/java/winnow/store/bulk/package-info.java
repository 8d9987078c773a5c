/** A store's side of imports and exports. */
package winnow.store.bulk;
