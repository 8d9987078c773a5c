package winnow.model.message;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** What every request between nodes must declare. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface RequestId {
  /** The number that stands for it. It is never changed or reused. */
  long value();

  /** It is not sent, so a release may change it. */
  Cost cost();
}
