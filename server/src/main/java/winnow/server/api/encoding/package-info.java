/** Requests and replies on the wire: gRPC, JSON and plain protobuf. */
package winnow.server.api.encoding;
