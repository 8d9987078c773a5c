/** Finding damaged bodies, and fetching them from other copies. */
package winnow.store.repair;
