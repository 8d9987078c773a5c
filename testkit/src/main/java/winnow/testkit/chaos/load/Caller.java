package winnow.testkit.chaos.load;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;

/** A recorded way to the cluster. */
interface Caller {
  /** Tries for a while to get a reply or a refusal. A {@code Failure} is returned, not thrown. */
  <Q extends Message> Message call(MethodDescriptor<Q, ? extends Message> method, Q request);
}
