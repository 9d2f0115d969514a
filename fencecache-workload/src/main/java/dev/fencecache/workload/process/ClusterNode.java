package dev.fencecache.workload.process;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.MemberConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A fencecache node on this machine. */
public record ClusterNode(LocalCluster cluster, AdminClient adminClient, MemberConfig member)
    implements ManagedProcess {
  /** Returns the nodes of {@code cluster} that run on this machine. */
  public static List<ManagedProcess> listRunningNodes(
      LocalCluster cluster, AdminClient adminClient) {
    return cluster.getConfig().members().stream()
        .filter(member -> cluster.findProcess(member.id()).isPresent())
        .<ManagedProcess>map(member -> new ClusterNode(cluster, adminClient, member))
        .toList();
  }

  /** Returns the size of the files under {@code directory}, which may be changing. */
  public static long measureDirectory(Path directory) {
    var byteCount = new AtomicLong();
    try {
      Files.walkFileTree(
          directory,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              byteCount.addAndGet(attributes.size());
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error) {
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(
                Path subdirectory, @Nullable IOException error) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return byteCount.get();
  }

  @Override
  public String getId() {
    return member.id();
  }

  @Override
  public String getRole() {
    return MemberConfig.formatRole(member.role());
  }

  @Override
  public boolean isAlive() {
    return cluster.findProcess(getId()).isPresent();
  }

  @Override
  public void killProcess(boolean wipe) {
    cluster.killNode(getId());
    if (wipe) {
      cluster.wipeNode(getId());
    }
  }

  @Override
  public void restartProcess() {
    cluster.startNode(getId());
  }

  @Override
  public void setPaused(boolean paused) {
    if (paused) {
      cluster.pauseNode(getId());
    } else {
      cluster.resumeNode(getId());
    }
  }

  @Override
  public void setFaults(InjectedFaults faults) {
    cluster.setFaults(getId(), faults);
  }

  @Override
  public CompletableFuture<Optional<Sample>> requestSample() {
    return adminClient.fetchStatus(member).thenApply(status -> status.map(Sample::fromStatus));
  }

  @Override
  public long measureDiskBytes() {
    return measureDirectory(cluster.getDirectory().getNodeDirectory(getId()));
  }
}
