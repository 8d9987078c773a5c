/**
 * Works out the commit of an undo or a relink, which {@link winnow.gateway.Rescues} then makes.
 * Start with {@link winnow.gateway.rescue.WholeUndo} and {@link winnow.gateway.rescue.LinksUndo}.
 */
package winnow.gateway.rescue;
