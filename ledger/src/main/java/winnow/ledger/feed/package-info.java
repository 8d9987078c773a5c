/**
 * The change feed: which objects each commit wrote. Every ledger member keeps a {@link
 * ChangeHistory}, and each gateway shares one feed among its subscribers.
 */
package winnow.ledger.feed;
