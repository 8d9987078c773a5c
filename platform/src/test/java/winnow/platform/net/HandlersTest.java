package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.message.Request;

class HandlersTest {
  private static final int MIB = 1 << 20;
  private static final RequestType TYPE = RequestType.of(Work.class);

  record Work() implements Request<Request.Done> {}

  private final Handlers handlers = new Handlers("a node", 2 * MIB);
  private final List<Runnable> unanswered = new ArrayList<>();
  private final List<Message.Kind> answers = new ArrayList<>();

  @Test
  void largeRequestsAreRefusedWhileUnansweredOnesFillTheirShareAndSmallOnesPass() {
    handlers.add(
        TYPE,
        Request.NODE,
        (request, onAnswer) -> unanswered.add(() -> onAnswer.accept(request.reply(new byte[0]))));

    send(3 * MIB);
    send(MIB);
    send(100);
    assertThat(unanswered).hasSize(2);
    assertThat(answers).containsExactly(Message.Kind.REFUSAL);

    unanswered.removeFirst().run();
    send(MIB);
    assertThat(unanswered).hasSize(2);
    assertThat(answers).containsExactly(Message.Kind.REFUSAL, Message.Kind.REPLY);
  }

  private void send(int bytes) {
    handlers.send(
        new Message(Message.Kind.REQUEST, 1, TYPE.id(), Request.NODE, new byte[bytes]),
        answer -> answers.add(answer.kind()));
  }
}
