package dev.fencecache.launcher;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The contents of {@code cluster.json}. */
record ProcessList(List<Node> nodes) {
  /** One node. Its {@code pid} is that of the last process started, or null if there was none. */
  @JsonInclude(JsonInclude.Include.ALWAYS)
  record Node(
      String id,
      Role role,
      @Nullable Long pid,
      String dataDirectory,
      String host,
      int port,
      int adminPort,
      @Nullable Integer respPort,
      @Nullable Integer httpPort) {}

  /** Returns the recorded pids by node id. */
  static Map<String, Long> readPids(ClusterDirectory directory) {
    var pids = new HashMap<String, Long>();
    try {
      for (Node node :
          Json.parseKnownKeys(Files.readAllBytes(directory.getProcessListFile()), ProcessList.class)
              .nodes()) {
        if (node.pid() != null) {
          pids.put(node.id(), node.pid());
        }
      }
      return pids;
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException(
          "file="
              + directory.getProcessListFile()
              + " is not a valid process list; delete it once no node is running",
          e);
    } catch (NoSuchFileException e) {
      return pids;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Rewrites the file with {@code startedPids}, keeping the pids that other commands recorded. */
  static synchronized void recordPids(
      ClusterDirectory directory, List<MemberConfig> members, Map<String, Long> startedPids) {
    try (FileChannel _ = FileOperations.lockFile(directory.root().resolve(".cluster.lock"))) {
      Map<String, Long> pids = readPids(directory);
      pids.putAll(startedPids);
      List<Node> nodes =
          members.stream()
              .map(
                  member ->
                      new Node(
                          member.id(),
                          member.role(),
                          pids.get(member.id()),
                          directory.getNodeDirectory(member.id()).toString(),
                          member.host(),
                          member.port(),
                          member.adminPort(),
                          member.respPort(),
                          member.httpPort()))
              .toList();
      FileOperations.replaceFile(
          directory.getProcessListFile(), Json.formatIndented(new ProcessList(nodes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
