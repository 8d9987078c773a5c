/**
 * The change feed: which objects each commit wrote. Every ledger member keeps a {@link
 * ChangeHistory}, and each gateway shares one {@link ChangeFeed} among its subscribers.
 */
package winnow.database.feed;
