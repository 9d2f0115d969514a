package dev.fencecache.workload.process;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.MemberConfig;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An origin that does not run. It gives its id and role to the database server beside it, so that
 * faults and samples reach that server in a run without fencecache.
 */
public record AbsentNode(MemberConfig member) implements ManagedProcess {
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
    return true;
  }

  @Override
  public void killProcess(boolean wipe) {}

  @Override
  public void restartProcess() {}

  @Override
  public void setPaused(boolean paused) {}

  @Override
  public void setFaults(InjectedFaults faults) {}

  @Override
  public CompletableFuture<Optional<Sample>> requestSample() {
    return CompletableFuture.completedFuture(Optional.of(new Sample(0, 0, 0, Map.of())));
  }
}
