/** Where the objects of a large graph lie among its ids, computed both ways in constant time. */
package winnow.testkit.graph.layout;
