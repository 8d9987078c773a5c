package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningNodeTest {
  /** The second is what Linux shows once the JDK's package has been updated. */
  @ParameterizedTest
  @ValueSource(strings = {"/jdk/bin/java", "/jdk/bin/java (deleted)"})
  void aNodeIsKnownByItsFolderWhateverBecameOfItsProgram(String program) {
    String commandLine = program + " -Dwinnow.node=/db/store-10 --add-exports=java.base";

    assertThat(NodeJvm.runs(commandLine, Path.of("/db/store-10"))).isTrue();
    assertThat(NodeJvm.runs(commandLine, Path.of("/db/store-1"))).isFalse();
  }
}
