package winnow.testkit.chaos.load;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import winnow.v1.Failure;

/** One gateway, in one encoding. */
interface Gateway extends AutoCloseable {
  /** One attempt. A refusal or a lack of any answer is returned as a {@code Failure}. */
  <Q extends Message> Message send(
      MethodDescriptor<Q, ? extends Message> method, Q request, Duration deadline);

  /** Ends any wait before the next attempt to connect. */
  default void redial() {}

  @Override
  void close();

  static Failure noAnswer(String why) {
    return Failure.newBuilder().setError(Failure.Error.UNAVAILABLE).setMessage(why).build();
  }
}
