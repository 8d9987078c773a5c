/**
 * A load with the shape of a Plone site's transactions: a {@link winnow.testkit.plone.Portal} of
 * content items, and a catalog that most commits rewrite in hundreds of places.
 */
package winnow.testkit.plone;
