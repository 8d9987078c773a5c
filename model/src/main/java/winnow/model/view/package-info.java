/**
 * What the audit and bootstrap may see of a checkpoint, so that they need know neither the store
 * nor the index.
 */
package winnow.model.view;
