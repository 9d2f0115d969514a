package dev.fencecache.launcher.process;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the command of a child JVM that has this JVM's runtime and class path. */
public final class JavaCommand {
  private JavaCommand() {}

  public static ProcessBuilder create(
      List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
    return create(jvmOptions, mainClass, arguments, _ -> true);
  }

  /** Keeps only the class path entries whose file names pass {@code classPathFilter}. */
  public static ProcessBuilder create(
      List<String> jvmOptions,
      Class<?> mainClass,
      List<String> arguments,
      Predicate<String> classPathFilter) {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> classPathFilter.test(new File(entry).getName()))
            .collect(Collectors.joining(File.pathSeparator));
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add(mainClass.getName());
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    // As an argument, the class path would exceed the command length that ProcessHandle reports.
    builder.environment().put("CLASSPATH", classPath);
    return builder;
  }
}
