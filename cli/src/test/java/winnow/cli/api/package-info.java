/** Tests of the API, the clients and the examples, on real processes. */
package winnow.cli.api;
