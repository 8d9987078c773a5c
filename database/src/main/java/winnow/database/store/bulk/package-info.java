/** A store's side of imports and exports. */
package winnow.database.store.bulk;
