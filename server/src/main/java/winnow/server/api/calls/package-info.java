/** Translates each call of the .proto for the database, and its answer back. */
package winnow.server.api.calls;
