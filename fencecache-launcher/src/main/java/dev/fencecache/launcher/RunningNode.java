package dev.fencecache.launcher;

import dev.fencecache.launcher.node.NodeMain;
import dev.fencecache.launcher.node.StandaloneMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A node process on this machine, as its command line identifies it. A recorded pid would miss the
 * processes of a command that was interrupted.
 *
 * @param fileSystemRoot leads to the root directory as the process sees it
 */
record RunningNode(
    ProcessHandle handle,
    Instant startTime,
    Path fileSystemRoot,
    String configFile,
    String nodeId,
    String nodeDirectory) {
  private static final Set<String> MAIN_CLASS_NAMES =
      Set.of(NodeMain.class.getName(), StandaloneMain.class.getName());

  /** Returns every node process, the oldest first. */
  static List<RunningNode> listAll() {
    return ProcessHandle.allProcesses()
        .flatMap(handle -> identifyProcess(handle).stream())
        .sorted(Comparator.comparing(RunningNode::startTime))
        .toList();
  }

  /** Returns nothing for another program, and for a zombie, which has no command line. */
  static Optional<RunningNode> identifyProcess(ProcessHandle handle) {
    ProcessHandle.Info info = handle.info();
    String[] arguments = info.arguments().orElse(new String[0]);
    int count = arguments.length;
    // The main class precedes the three of NodeMain.createArguments.
    return count >= 4 && MAIN_CLASS_NAMES.contains(arguments[count - 4])
        ? Optional.of(
            new RunningNode(
                handle,
                info.startInstant().orElse(Instant.MAX),
                Path.of("/proc", String.valueOf(handle.pid()), "root"),
                arguments[count - 3],
                arguments[count - 2],
                arguments[count - 1]))
        : Optional.empty();
  }

  boolean belongsTo(ClusterDirectory directory) {
    return nodeDirectory.equals(directory.getNodeDirectory(nodeId).toString())
        && sharesPath(directory.root());
  }

  /** In a container, the same path can name another directory. */
  private boolean sharesPath(Path path) {
    if (!Files.isDirectory(fileSystemRoot)) {
      // The root of another user's process is inaccessible.
      return true;
    }
    Path processPath = Path.of(fileSystemRoot.toString(), path.toString());
    try {
      return Files.isSameFile(processPath, path);
    } catch (IOException e) {
      return !Files.exists(processPath) && !Files.exists(path);
    }
  }

  /** Returns the directory for which {@link #belongsTo} holds. */
  ClusterDirectory getClusterDirectory() {
    return ClusterDirectory.ofNodeDirectory(Path.of(nodeDirectory));
  }
}
