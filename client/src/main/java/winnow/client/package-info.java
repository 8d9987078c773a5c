/**
 * The Java client. Start at {@link WinnowClient}; {@link Gateways} has the rules for sending a call
 * again.
 */
package winnow.client;
