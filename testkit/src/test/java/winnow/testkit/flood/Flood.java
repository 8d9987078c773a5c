package winnow.testkit.flood;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * One way to use one call.
 *
 * @param requests those of the call with this number. Only a stream takes more than one
 * @param outcomes what a caller who does not give up may be told
 */
record Flood<Q>(
    MethodDescriptor<Q, ?> method, IntFunction<List<Q>> requests, Set<Status.Code> outcomes) {
  static <Q> Flood<Q> of(MethodDescriptor<Q, ?> method, Q request) {
    return varying(method, _ -> request);
  }

  static <Q> Flood<Q> varying(MethodDescriptor<Q, ?> method, IntFunction<Q> request) {
    return new Flood<>(method, number -> List.of(request.apply(number)), Set.of(Status.Code.OK));
  }

  Flood<Q> endingIn(Status.Code... codes) {
    return new Flood<>(method, requests, Set.of(codes));
  }

  @Override
  public String toString() {
    return "a flood of " + method.getBareMethodName();
  }
}
