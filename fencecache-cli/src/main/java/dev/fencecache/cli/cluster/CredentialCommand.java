package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.ConfigOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.runtime.CredentialDigest;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.config.CredentialIds;
import dev.fencecache.launcher.config.CredentialRotation;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code credential} commands. */
@Command(
    name = "credential",
    description = "Replace a credential without a refused call: add, switch, and then revoke.")
public final class CredentialCommand {
  private static final String RESTART_STEP = "distribute hosts/, restart the nodes one at a time";

  @Mixin private final Console console = new Console();

  /** A mixin that names a credential of a cluster. */
  static final class TargetOptions {
    @Mixin private final ConfigOptions config = new ConfigOptions();

    @Parameters(
        paramLabel = "NAME",
        showDefaultValue = Visibility.NEVER,
        description = "read, commit, monitoring, admin or node.")
    private String name = "";

    /** Nodes present this credential, so each must restart before it uses a new value. */
    boolean isPresentedByNodes() {
      return name.equals("node") || name.equals("monitoring");
    }

    void changeFiles(BiConsumer<Deployment, CredentialRotation> action) {
      config.changeDeployment(
          deployment -> {
            action.accept(deployment, new CredentialRotation(deployment.secrets(), name));
            deployment.writeHostBundles();
          });
    }
  }

  @Command(name = "add", description = "Generate a next value, which restarted nodes also accept.")
  void addValue(@Mixin TargetOptions target) {
    target.changeFiles((_, rotation) -> rotation.addNextValue());
    console.printLine(
        "Added a value. Next, %s, and run `fencecache credential switch %s`",
        RESTART_STEP, target.name);
  }

  @Command(
      name = "switch",
      description = "Put the next value into NAME.credential. The previous one stays valid.")
  void switchValue(@Mixin TargetOptions target) {
    target.changeFiles(
        (deployment, rotation) -> {
          if (rotation.isSwitched()) {
            // An interrupted command can have left the hosts' directories outdated.
            return;
          }
          CredentialDigest next = rotation.readNextDigest();
          checkNodes(
              deployment, ids -> ids.acceptsValue(target.name, next), "refuse the next value");
          rotation.switchValues();
        });
    console.printLine(
        "Switched. Next, %sgive %s.credential to its holders, and run `fencecache credential revoke %2$s`",
        target.isPresentedByNodes() ? RESTART_STEP + ", " : "", target.name);
  }

  @Command(name = "revoke", description = "Delete the previous value.")
  void revokeValue(@Mixin TargetOptions target) {
    target.changeFiles(
        (deployment, rotation) -> {
          if (target.isPresentedByNodes()) {
            CredentialDigest current = rotation.readAcceptedDigests().getFirst();
            checkNodes(
                deployment,
                ids -> ids.hasCurrentValue(target.name, current),
                "still present the previous value");
          }
          rotation.revokePreviousValue();
          console.printLine(
              "Deleted the previous value. Next, %s. `fencecache status --check` fails here while a node still accepts it",
              rotation.describeRevocationSteps());
        });
  }

  /** A node that does not answer reads its files when it starts, so it prevents no step. */
  private void checkNodes(
      Deployment deployment, Predicate<CredentialIds> condition, String problem) {
    List<MemberConfig> members = deployment.config().members();
    Map<String, CredentialIds> idsByNode;
    try (var adminClient = new AdminClient(deployment)) {
      idsByNode = adminClient.fetchCredentialIds(members);
    }
    List<String> outdatedIds =
        idsByNode.entrySet().stream()
            .filter(entry -> !condition.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!outdatedIds.isEmpty()) {
      throw new IllegalStateException(
          "node_ids=%s %s; %s, and repeat this command"
              .formatted(outdatedIds, problem, RESTART_STEP));
    }
    List<String> silentIds =
        members.stream().map(MemberConfig::id).filter(id -> !idsByNode.containsKey(id)).toList();
    if (!silentIds.isEmpty()) {
      console
          .getErr()
          .println("warning: node_ids=" + silentIds + " do not answer; update their files too");
    }
  }
}
