package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.Batch;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.Request;
import winnow.model.message.RequestCodecs;
import winnow.model.message.RequestId;
import winnow.model.message.Status;
import winnow.replica.ReplicaKind;
import winnow.runtime.Addressing;

/**
 * In a released schema, every message and stored record keeps the form that its release gave it. A
 * release's forms are written with its fixture, or alone by {@code -Dwinnow.forms=NAME}.
 */
@SuppressWarnings({
  "SameNameButDifferent",
  "UnusedNestedClass"
}) // The samples are found by reflection.
class ReleasedFormsTest {
  /** These cannot run beside any other release. */
  private static final Set<String> WITHOUT_FORMS =
      Set.of("0.1.0", "0.1.0-final", "fd991a4", "0.2.0");

  private static final String HEAD = "schema ";

  /** The classes that derive a codec from their type argument. */
  private static final List<String> CODED =
      List.of(Codec.class.getName(), "winnow.store.Backlog", "winnow.collector.explain.Ring");

  /** Writes the forms that this code has. */
  static void freeze(String release) throws IOException {
    Files.write(
        Fixture.FOLDER.resolve(release + ".forms"),
        Iterables.concat(List.of(HEAD + Codec.SCHEMA), Forms.of(shared(), Codec.SCHEMA)));
  }

  @Test
  void whatWasReleasedKeepsItsForm() throws IOException {
    String name = System.getProperty("winnow.forms");
    if (name != null) {
      freeze(name);
    }
    List<Class<?>> types = shared();
    assertThat(types).contains(Batch.class, Status.Get.class, Addressing.Envelope.class);
    for (Path file : MoreFiles.listFiles(Fixture.FOLDER)) {
      String release = MoreFiles.getNameWithoutExtension(file);
      if (!WITHOUT_FORMS.contains(release)) {
        List<String> lines = Files.readAllLines(file.resolveSibling(release + ".forms"));
        int schema = Integer.parseInt(lines.getFirst().substring(HEAD.length()));
        Set<String> released = Set.copyOf(lines.subList(1, lines.size()));
        List<Class<?>> sent = types.stream().filter(it -> !mayBeRefused(it, released)).toList();
        assertThat(breaks(released, Forms.of(sent, schema)))
            .as(
                "Release %s could not read this. Mark what is new @Since(%d), as docs/reference/formats.md says."
                    + " After a mere rename, rename it in %s.forms too",
                release, schema + 1, release)
            .isEmpty();
      }
    }
  }

  /** Whether it is a request that the release lacks, and need not have. */
  private static boolean mayBeRefused(Class<?> type, Set<String> released) {
    return type.isAnnotationPresent(Dispensable.class)
        && released.stream()
            .noneMatch(line -> line.startsWith(Forms.request(type.getAnnotation(RequestId.class))));
  }

  @Test
  void everyRequestHasAnIdOfItsOwn() throws IOException {
    assertThat(sentOrStored())
        .filteredOn(Request.class::isAssignableFrom)
        .allMatch(type -> type.isAnnotationPresent(RequestId.class), "has a random @RequestId")
        .map(type -> type.getAnnotation(RequestId.class).value())
        .doesNotHaveDuplicates();
  }

  private interface Released {
    @RequestId(value = 1, cost = Cost.PROMPT)
    record Ask(long id, long at) implements Request<Answer> {}

    enum Answer {
      YES,
      NO
    }
  }

  private interface Grown {
    @RequestId(value = 1, cost = Cost.PROMPT)
    record Ask(long id, @Since(2) String note, long at) implements Request<Answer> {}

    @Since(2)
    @RequestId(value = 2, cost = Cost.PROMPT)
    record AskMore() implements Request<Answer> {}

    enum Answer {
      YES,
      NO,
      @Since(2)
      PERHAPS
    }
  }

  private interface Unmarked {
    @RequestId(value = 1, cost = Cost.PROMPT)
    record Ask(long id, long at, String note) implements Request<Answer> {}

    @RequestId(value = 2, cost = Cost.PROMPT)
    record AskMore() implements Request<Answer> {}

    enum Answer {
      YES,
      NO,
      PERHAPS
    }
  }

  private interface Shuffled {
    @RequestId(value = 1, cost = Cost.PROMPT)
    record Ask(long at, long id) implements Request<Answer> {}

    enum Answer {
      YES,
      @Since(2)
      PERHAPS,
      NO
    }
  }

  @Test
  void onlyAdditionsThatAreMarkedAreCompatible() {
    Set<String> released = formsIn(Released.class);
    String ask = "Ask(long id, long at)";
    String answer = "Answer(0=YES, 1=NO)";

    assertThat(breaks(released, formsIn(Grown.class))).isEmpty();
    assertThat(breaks(released, formsIn(Shuffled.class))).containsOnly(ask, answer);
    assertThat(breaks(released, formsIn(Unmarked.class)))
        .containsOnly(ask, answer, "request 0000000000000002 AskMore gives Answer");
  }

  private static Set<String> formsIn(Class<?> release) {
    return Forms.of(List.of(release.getDeclaredClasses()), 1).stream()
        .map(line -> line.replace("ReleasedFormsTest." + release.getSimpleName() + ".", ""))
        .collect(Collectors.toSet());
  }

  /** The released forms that have changed or gone, and the requests that the release lacks. */
  private static Set<String> breaks(Set<String> released, Set<String> present) {
    return Sets.union(
        Sets.difference(released, present),
        Sets.filter(Sets.difference(present, released), line -> line.startsWith(Forms.REQUEST)));
  }

  /** What programs of two releases may exchange. */
  private static List<Class<?>> shared() throws IOException {
    return sentOrStored().stream()
        .filter(it -> !Request.class.isAssignableFrom(it) || !RequestCodecs.isAmongCollectors(it))
        .toList();
  }

  static List<Class<?>> sentOrStored() throws IOException {
    List<Class<?>> classes =
        ClassPath.from(Main.class.getClassLoader()).getAllClasses().stream()
            .filter(type -> type.getName().matches("winnow\\.(?!v1|simulator|testkit|world).*"))
            .filter(type -> !type.url().toString().matches(".*(/test-classes/|-tests\\.jar!).*"))
            .<Class<?>>map(ClassPath.ClassInfo::load)
            .toList();
    List<Class<?>> coded = classes.stream().filter(type -> CODED.contains(type.getName())).toList();
    assertThat(coded).hasSameSizeAs(CODED);
    Set<Class<?>> types = new LinkedHashSet<>();
    for (Class<?> type : classes) {
      if (type.isRecord() && Request.class.isAssignableFrom(type)) {
        types.add(type);
      }
      Forms.argumentsTo(ReplicaKind.class, type).forEach(types::add);
      for (Field field : type.getDeclaredFields()) {
        coded.stream()
            .flatMap(generic -> Forms.argumentsTo(generic, field.getGenericType()))
            .forEach(types::add);
      }
    }
    return List.copyOf(types);
  }
}
