package dev.fencecache.tools;

import dev.fencecache.cli.CommandProvider;
import dev.fencecache.tools.bench.BenchCommand;
import dev.fencecache.tools.workload.DemoCommand;
import dev.fencecache.tools.workload.RunCommand;
import dev.fencecache.tools.workload.WorkloadCommand;
import java.util.List;

/** The commands of the tools archive. */
public final class ToolCommands implements CommandProvider {
  @Override
  public List<Class<?>> getCommandClasses() {
    return List.of(
        BenchCommand.class,
        DemoCommand.class,
        RunCommand.class,
        WorkloadCommand.class,
        SimulateCommand.class);
  }
}
