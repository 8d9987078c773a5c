package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;

/**
 * The JDK lets a fiber wait inside {@code synchronized}. The lock belongs to the loop's thread, so
 * it would keep out none of that loop's other fibers. This follows the calls in every module's
 * bytecode, also through the project's interfaces, but not into lambdas.
 */
class NoWaitUnderALockTest {
  private record Method(String owner, String name, String type) {}

  private final Multimap<Method, Method> callers = HashMultimap.create();
  private final Multimap<Method, Method> callsUnderALock = HashMultimap.create();

  @Test
  void noMethodWaitsWhileItHoldsALockButTheTwoExamples() throws IOException {
    for (ClassPath.ClassInfo type : ClassPath.from(getClass().getClassLoader()).getAllClasses()) {
      if (type.getName().startsWith("winnow.")) {
        read(ClassFile.of().parse(type.asByteSource().read()));
      }
    }
    Set<Method> waiting = new HashSet<>();
    var pending = new ArrayDeque<>(List.of(new Method("winnow/runtime/Fiber", "park", "()V")));
    while (!pending.isEmpty()) {
      callers.get(pending.remove()).stream().filter(waiting::add).forEach(pending::add);
    }

    assertThat(callsUnderALock.entries())
        .filteredOn(call -> waiting.contains(call.getValue()))
        .map(call -> call.getKey().owner() + "." + call.getKey().name())
        .containsExactlyInAnyOrder(
            "winnow/cli/NoWaitUnderALockTest.waitsInABlock",
            "winnow/cli/NoWaitUnderALockTest.waitsThroughAnotherMethod");
  }

  void waitsInABlock(Loop loop) {
    loop.giveWay();
    synchronized (this) {
      loop.sleep(1);
    }
    loop.giveWay();
  }

  synchronized void waitsThroughAnotherMethod(Loop loop) {
    waitsInABlock(loop);
  }

  private void read(ClassModel type) {
    List<String> parents = new ArrayList<>();
    type.superclass().ifPresent(parent -> parents.add(parent.asInternalName()));
    type.interfaces().forEach(parent -> parents.add(parent.asInternalName()));
    parents.removeIf(parent -> !parent.startsWith("winnow/"));
    for (MethodModel code : type.methods()) {
      String name = code.methodName().stringValue();
      String signature = code.methodType().stringValue();
      Method method = new Method(type.thisClass().asInternalName(), name, signature);
      parents.forEach(parent -> callers.put(method, new Method(parent, name, signature)));
      readCalls(method, code);
    }
  }

  /** All from a method's first lock to its last unlock counts as locked. */
  private void readCalls(Method method, MethodModel code) {
    boolean whole = code.flags().has(AccessFlag.SYNCHRONIZED);
    boolean entered = whole;
    List<Method> sinceEntry = new ArrayList<>();
    for (CodeElement step : code.code().map(it -> it.elementList()).orElse(List.of())) {
      if (step instanceof InvokeInstruction call) {
        Method callee =
            new Method(
                call.owner().asInternalName(),
                call.name().stringValue(),
                call.type().stringValue());
        callers.put(callee, method);
        if (entered) {
          sinceEntry.add(callee);
        }
      } else if (step instanceof MonitorInstruction monitor) {
        entered = true;
        if (monitor.opcode() == Opcode.MONITOREXIT) {
          callsUnderALock.putAll(method, sinceEntry);
        }
      }
    }
    if (whole) {
      callsUnderALock.putAll(method, sinceEntry);
    }
  }
}
