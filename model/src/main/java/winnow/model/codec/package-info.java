/** The one binary form of messages and stored records. Start at {@link Codec}. */
package winnow.model.codec;
