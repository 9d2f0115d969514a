package dev.fencecache.cli;

import java.util.List;

/** Adds commands from another jar, in which {@link java.util.ServiceLoader} finds it. */
public interface CommandProvider {
  /** Returns classes with picocli's {@code Command} annotation. */
  List<Class<?>> getCommandClasses();
}
