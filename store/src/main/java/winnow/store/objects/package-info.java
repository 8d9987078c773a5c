/** The rows that say what each version of an object is, and where its body lies. */
package winnow.store.objects;
