package dev.fencecache.launcher.process;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command of a child JVM that has this JVM's runtime and class path. */
public final class JavaCommand {
  private JavaCommand() {}

  public static ProcessBuilder create(
      List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add(mainClass.getName());
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    // As an argument, the class path would exceed the command length that ProcessHandle reports.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }
}
