/** What a copy that is being built from parts keeps between their arrival and its builder. */
package winnow.replica.rebuild;
