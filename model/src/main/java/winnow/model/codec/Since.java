package winnow.model.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that a record gained in the given {@link Codec#SCHEMA schema version}. In older
 * data it reads as zero, false or empty, which must mean what the record meant without it. It also
 * marks a new request, member of a sealed type or enum constant.
 *
 * <p>Nothing is dropped in silence. Until the cluster has that version, the component must stay
 * empty and the others unused, or writing them throws {@link NeedsNewerSchema}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}
