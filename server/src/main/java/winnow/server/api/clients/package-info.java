/** Closes the connections of clients that would otherwise hold a gateway's memory for ever. */
package winnow.server.api.clients;
