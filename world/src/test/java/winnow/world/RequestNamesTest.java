package winnow.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.message.Request;

class RequestNamesTest {
  private record Knock() implements Request<Request.Done> {}

  record Ring() implements Request<Request.Done> {}

  @Test
  void aRequestGoesByItsOwnNameWithOrWithoutItsOuterClass() {
    assertThat(RequestNames.is("Knock", new Knock())).isTrue();
    assertThat(RequestNames.is("RequestNamesTest$Knock", new Knock())).isTrue();
    assertThat(RequestNames.is("Ring", new Knock())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Knok", "nock", "Wires$Knock", "Message"})
  void aNameThatNoRequestHasIsAnError(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RequestNames.is(name, new Knock()))
        .withMessageContaining(name);
  }
}
