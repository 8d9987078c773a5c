package winnow.world;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.model.message.Request;

/**
 * Lets a test pick out a request whose class it cannot see. A name that no request has is an error,
 * so a test cannot stop injecting its fault unnoticed when a class is renamed.
 */
public final class RequestNames {
  private static final List<String> CLASSES = findClasses();
  private static final Map<String, Set<Class<?>>> REQUESTS = new ConcurrentHashMap<>();

  private RequestNames() {}

  /** The name is like {@code Enlist}, or {@code HintCalls$Enlist} for only one of several. */
  public static boolean is(String name, Object request) {
    return REQUESTS.computeIfAbsent(name, RequestNames::named).contains(request.getClass());
  }

  private static Set<Class<?>> named(String name) {
    Set<Class<?>> requests =
        CLASSES.stream()
            .filter(each -> each.endsWith("." + name) || each.endsWith("$" + name))
            .map(RequestNames::load)
            .filter(type -> type.isRecord() && Request.class.isAssignableFrom(type))
            .collect(Collectors.toSet());
    if (requests.isEmpty()) {
      throw new IllegalArgumentException("no request is called " + name);
    }
    return requests;
  }

  private static Class<?> load(String name) {
    try {
      return Class.forName(name, false, RequestNames.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<String> findClasses() {
    List<String> names = new ArrayList<>();
    try {
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        if (entry.endsWith(".jar")) {
          try (FileSystem jar = FileSystems.newFileSystem(Path.of(entry))) {
            addClasses(jar.getPath("/"), names);
          }
        } else if (!entry.isEmpty()) {
          addClasses(Path.of(entry), names);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names;
  }

  private static void addClasses(Path root, List<String> names) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      files
          .map(file -> root.relativize(file).toString())
          .filter(path -> path.startsWith("winnow/") && path.endsWith(".class"))
          .forEach(path -> names.add(path.replaceFirst("\\.class$", "").replace('/', '.')));
    }
  }
}
