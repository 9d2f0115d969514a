package dev.fencecache.launcher.node;

import java.nio.file.Path;
import java.util.List;

/** The entry point of a node process. It bypasses the command line parser to start faster. */
public final class NodeMain {
  /** The environment variable that holds, as JSON, the faults in force from the start. */
  public static final String FAULTS_VARIABLE = "FENCECACHE_INJECTED_FAULTS";

  private NodeMain() {}

  /** Returns the arguments of the node's process. */
  public static List<String> createArguments(Path configFile, String nodeId, Path dataDirectory) {
    return List.of(configFile.toString(), nodeId, dataDirectory.toString());
  }
}
