/**
 * Requests between nodes, on Netty. Start at {@link Transport}; {@link Frames} has the wire format.
 */
package winnow.platform.net;
