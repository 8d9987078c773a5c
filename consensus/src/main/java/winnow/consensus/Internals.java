package winnow.consensus;

import java.lang.reflect.Field;
import java.lang.reflect.Method;

/**
 * Reaches the private parts of Ratis that a patch needs. A version that lacks one fails at once.
 */
final class Internals {
  private Internals() {}

  static Class<?> type(String name) {
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new LinkageError("this version of Ratis has no " + name, e);
    }
  }

  static Method method(Class<?> type, String name, Class<?>... parameters) {
    try {
      Method method = type.getDeclaredMethod(name, parameters);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("this version of Ratis has no " + name, e);
    }
  }

  static Field field(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("this version of Ratis has no " + name, e);
    }
  }
}
