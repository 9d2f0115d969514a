package dev.fencecache.cli.store;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.connect.ListeningConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventQueue;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Suspends threads of member processes between Ratis's term check and its append. */
final class AppendDebugger implements AutoCloseable {
  private static final String LOG_CLASS_NAME = "org.apache.ratis.server.raftlog.RaftLogBase";
  private static final String FOLLOWER_APPEND_SIGNATURE = "(Ljava/util/List;)Ljava/util/List;";

  private final ListeningConnector connector =
      Bootstrap.virtualMachineManager().listeningConnectors().stream()
          .filter(candidate -> candidate.transport().name().equals("dt_socket"))
          .findFirst()
          .orElseThrow();
  private final Map<String, Connector.Argument> arguments = connector.defaultArguments();
  private final Map<String, VirtualMachine> machinesByNodeId = new HashMap<>();

  AppendDebugger(Duration timeout) throws IOException, IllegalConnectorArgumentsException {
    arguments.get("localAddress").setValue("127.0.0.1");
    arguments.get("timeout").setValue(Long.toString(timeout.toMillis()));
    connector.startListening(arguments);
  }

  /** Returns the option that makes a JVM connect to this debugger. */
  String getJvmOption() {
    return "-agentlib:jdwp=transport=dt_socket,suspend=n,address=127.0.0.1:"
        + arguments.get("port").value();
  }

  /** Accepts the connection of the process that was started last. */
  void acceptNode(String nodeId) throws IOException, IllegalConnectorArgumentsException {
    machinesByNodeId.put(nodeId, connector.accept(arguments));
  }

  void setBreakpoint(String nodeId) {
    VirtualMachine machine = machinesByNodeId.get(nodeId);
    Method method =
        machine
            .classesByName(LOG_CLASS_NAME)
            .getFirst()
            .methodsByName("append", FOLLOWER_APPEND_SIGNATURE)
            .getFirst();
    BreakpointRequest request =
        machine.eventRequestManager().createBreakpointRequest(method.location());
    request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    request.enable();
  }

  /** Returns the next thread that reaches the breakpoint within {@code timeout}, suspended. */
  Optional<ThreadReference> waitForAppend(String nodeId, Duration timeout)
      throws InterruptedException {
    EventQueue queue = machinesByNodeId.get(nodeId).eventQueue();
    for (EventSet events; (events = queue.remove(timeout.toMillis())) != null; ) {
      if (events.iterator().next() instanceof BreakpointEvent event) {
        return Optional.of(event.thread());
      }
    }
    return Optional.empty();
  }

  /** Removes the breakpoint and resumes every thread. */
  void detachNode(String nodeId) {
    machinesByNodeId.remove(nodeId).dispose();
  }

  @Override
  public void close() throws IOException, IllegalConnectorArgumentsException {
    connector.stopListening(arguments);
  }
}
