package winnow.collector.judge;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.collector.judge.JudgeCalls.Answer;
import winnow.collector.judge.JudgeCalls.Question;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Questions to many partitions, of which the caller needs every answer before it can go on. Each
 * node gets one call, and passes the questions on to its own copies.
 *
 * <p>Among many nodes one is always pausing, so the questions of those that lag far behind the rest
 * go to other copies too. The first answer counts, however late, since all copies of a busy
 * partition may be slow. A question that fails is repeated alone.
 */
final class Round {
  /** A call is waited for so many times as long as a quick sweep's. */
  static final int TIMEOUTS = 5;

  private static final long LEAST_PATIENCE_MS = 20;

  /** The rest lag once no reply has come for that, plus this part of the median's time. */
  private static final int MEDIAN_PARTS = 4;

  /** With no other node to compare it with, one lags after this part of its timeout. */
  private static final int TIMEOUT_PARTS = 10;

  private record Call(Question question, Promise<Answer> answer) {
    int partition() {
      return asRequest(question).partition();
    }
  }

  private final Replica replica;
  private final IndexClient copies;
  private final Viewpoint view;
  private final long timeoutMs;
  private final List<Call> calls = new ArrayList<>();
  private final Map<String, List<Call>> byNode = new LinkedHashMap<>();
  private final Promise<Boolean> halfAnswered = new Promise<>();
  private int nodesAnswered;
  private long lastReplyMs;

  private Round(RowSource source) {
    replica = source.replica();
    copies = source.copies();
    view = source.view();
    timeoutMs = source.limits().sweeping().quickTimeoutMs();
  }

  /** In a fiber. The answers are in the questions' order. */
  @SuppressWarnings("unchecked") // Each answer came from the handler of its request.
  static <R extends Answer, Q extends Question & Request<R>> List<R> ask(
      RowSource source, List<Q> questions) {
    return (List<R>) new Round(source).run(questions);
  }

  /** In a fiber: the node's side. */
  static JudgeCalls.Answers passOn(Replica replica, JudgeCalls.Questions bundle, long timeoutMs) {
    List<Promise<Answer>> replies = new ArrayList<>();
    for (Question question : bundle.questions()) {
      replies.add(replica.network().call(bundle.node(), asRequest(question), TIMEOUTS * timeoutMs));
    }
    List<Answer> answers = new ArrayList<>();
    for (Promise<Answer> reply : replies) {
      try {
        answers.add(reply.await());
      } catch (Unavailable e) {
        answers.add(new JudgeCalls.Unanswered());
      }
    }
    return new JudgeCalls.Answers(answers);
  }

  @SuppressWarnings("unchecked") // Every question is a request for some answer.
  private static Request<Answer> asRequest(Question question) {
    return (Request<Answer>) question;
  }

  private List<Answer> run(List<? extends Question> questions) {
    for (Question question : questions) {
      Call call = new Call(question, new Promise<>());
      calls.add(call);
      String node = copies.insistOn(() -> copies.choose(call.partition()));
      byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(call);
    }
    Map<String, Promise<?>> replies = new LinkedHashMap<>();
    byNode.forEach((node, own) -> replies.put(node, send(node, own, true)));
    replies.values().forEach(reply -> reply.whenDone(this::noteReply));
    if (!calls.isEmpty()) {
      hedgeLaggards();
    }
    List<Answer> answers = Promise.awaitAll(calls.stream().map(Call::answer).toList());
    if (view.background()) {
      replies.forEach(this::shunIfFarBehind);
    }
    return answers;
  }

  /** Paced questions would pile up at a node that others keep answering for. */
  private void shunIfFarBehind(String node, Promise<?> reply) {
    if (!reply.isDone()) {
      replica
          .loop()
          .after(
              timeoutMs / TIMEOUT_PARTS,
              () -> {
                if (!reply.isDone()) {
                  copies.shun(node);
                }
              });
    }
  }

  private void noteReply() {
    lastReplyMs = replica.loop().millis();
    if (2 * ++nodesAnswered >= byNode.size()) {
      halfAnswered.complete(true);
    }
  }

  private Promise<?> send(String node, List<Call> own, boolean isFirst) {
    own.forEach(call -> copies.noteAsked(call.partition(), node));
    List<Question> questions = own.stream().map(Call::question).toList();
    if (questions.size() == 1) {
      Promise<Answer> reply = copies.ask(node, asRequest(questions.getFirst()), view);
      reply.whenDone(
          () -> take(node, own, reply.succeeded() ? List.of(reply.await()) : List.of(), isFirst));
      return reply;
    }
    var bundle = new JudgeCalls.Questions(own.getFirst().partition(), node, questions);
    Promise<JudgeCalls.Answers> reply = copies.ask(node, bundle, view);
    reply.whenDone(
        () -> take(node, own, reply.succeeded() ? reply.await().answers() : List.of(), isFirst));
    return reply;
  }

  private void take(String node, List<Call> own, List<Answer> answers, boolean isFirst) {
    for (int i = 0; i < own.size(); i++) {
      Call call = own.get(i);
      if (i < answers.size() && !(answers.get(i) instanceof JudgeCalls.Unanswered)) {
        call.answer().complete(answers.get(i));
      } else if (isFirst && !call.answer().isDone()) {
        copies.shun(node);
        replica.loop().spawn(() -> repeat(call));
      }
    }
  }

  private void repeat(Call call) {
    try {
      call.answer().complete(copies.ask(asRequest(call.question()), view).await());
    } catch (Unavailable e) {
      call.answer().fail(e);
    }
  }

  private void hedgeLaggards() {
    long beganMs = replica.loop().millis();
    long patienceMs = timeoutMs / TIMEOUT_PARTS;
    if (byNode.size() > 1) {
      halfAnswered.await();
      patienceMs = LEAST_PATIENCE_MS + (replica.loop().millis() - beganMs) / MEDIAN_PARTS;
    }
    lastReplyMs = replica.loop().millis();
    for (Call call : calls) {
      awaitPatiently(call, patienceMs);
    }
    for (int turn = 1; askOthers(turn); turn++) {
      long untilMs = replica.loop().millis() + timeoutMs;
      calls.forEach(
          call -> call.answer().doneWithin(Math.max(0, untilMs - replica.loop().millis())));
    }
  }

  /** Sends each late question to the next copy, and returns whether there was any. */
  private boolean askOthers(int turn) {
    Map<String, List<Call>> again = new LinkedHashMap<>();
    boolean isAnyLate = false;
    for (var first : byNode.entrySet()) {
      for (Call call : first.getValue()) {
        if (!call.answer().isDone()) {
          isAnyLate = true;
          replica.counters().get("hedged_calls").increment();
          again
              .computeIfAbsent(copyAfter(first.getKey(), call, turn), _ -> new ArrayList<>())
              .add(call);
          if (turn > 1) {
            copies.shun(first.getKey());
          }
        }
      }
    }
    again.forEach((node, own) -> send(node, own, false));
    return isAnyLate;
  }

  private String copyAfter(String first, Call call, int turn) {
    List<String> up =
        replica.cluster().topology().copies(Role.COLLECTOR, call.partition()).stream()
            .filter(Topology.Node::up)
            .map(node -> node.member().address())
            .toList();
    return up.isEmpty() ? first : up.get((up.indexOf(first) + turn) % up.size());
  }

  private void awaitPatiently(Call call, long patienceMs) {
    for (long leftMs;
        !call.answer().isDone()
            && (leftMs = lastReplyMs + patienceMs - replica.loop().millis()) > 0; ) {
      call.answer().doneWithin(leftMs);
    }
  }
}
