package winnow.model.message;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A request whose caller can do without the answer, and whose callee stores nothing of it. A
 * release that lacks it refuses it, so it needs no {@code @Since} and works before an upgrade is
 * finalized. Once released, it keeps its form like any other.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Dispensable {}
