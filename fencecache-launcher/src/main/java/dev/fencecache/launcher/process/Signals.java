package dev.fencecache.launcher.process;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The job control signals, which {@link ProcessHandle} cannot send. Exited processes are ignored.
 */
public final class Signals {
  private Signals() {}

  public static void pauseProcess(ProcessHandle process) {
    sendSignal("STOP", process);
  }

  public static void resumeProcess(ProcessHandle process) {
    sendSignal("CONT", process);
  }

  private static void sendSignal(String signal, ProcessHandle process) {
    if (!process.isAlive()) {
      return;
    }
    try {
      Process sender =
          new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start();
      if (sender.onExit().join().exitValue() != 0 && process.isAlive()) {
        throw new IllegalStateException(
            "signal=" + signal + " could not be sent to pid=" + process.pid());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
