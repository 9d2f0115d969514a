package dev.fencecache.tools;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.constructors;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.FreshnessRule;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** The top-level packages. One may depend only on those in later rows. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("tools"),
          List.of("cli"),
          List.of("benchmarks"),
          List.of("workload", "simulator"),
          List.of("launcher"),
          List.of("gateway"),
          List.of("store", "postgres"),
          List.of("server"),
          List.of("client"),
          List.of("transport", "simulatedruntime"),
          List.of("core"));

  /** The layers whose own packages may still form cycles. */
  private static final List<String> CYCLIC_LAYERS = List.of("core", "store", "launcher");

  /** The packages whose classes the simulator runs. */
  private static final List<String> STATE_MACHINE_PACKAGES =
      List.of(
          "core",
          "client.engine",
          "server.cache",
          "server.control",
          "server.origin",
          "server.relay",
          "store.group",
          "store.instance",
          "store.replication",
          "store.state");

  private static final Pattern FORBIDDEN_ACCESS =
      Pattern.compile(
          String.join(
              "|",
              "(io\\.netty(?!\\.buffer)|java\\.net|javax\\.net|java\\.nio\\.channels|java\\.nio\\.file)\\..*",
              "java\\.io\\.(File|RandomAccessFile).*",
              "java\\.lang\\.Thread\\.(<init>|of|sleep|start).*",
              "java\\.util\\.(Timer|concurrent\\.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor))\\..*",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*",
              "java\\.time\\.(\\w+\\.now|Clock\\.system).*",
              "java\\.(security\\.SecureRandom|util\\.concurrent\\.ThreadLocalRandom)\\..*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.(lang\\.Math\\.random|util\\.UUID\\.randomUUID).*"));

  private static final JavaClasses PRODUCT_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.fencecache");

  @Test
  void assignsEveryClassToALayer() {
    classes()
        .should()
        .resideInAnyPackage(toPatterns(LAYERS.stream().flatMap(List::stream)))
        .check(PRODUCT_CLASSES);
  }

  @Test
  void dependsOnlyOnLowerLayers() {
    var sameOrHigher = new ArrayList<String>();
    for (List<String> layer : LAYERS) {
      sameOrHigher.addAll(layer);
      for (String module : layer) {
        noClasses()
            .that()
            .resideInAnyPackage(toPatterns(Stream.of(module)))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(
                toPatterns(sameOrHigher.stream().filter(other -> !other.equals(module))))
            .allowEmptyShould(true)
            .check(PRODUCT_CLASSES);
      }
    }
  }

  @Test
  void hasNoCycleBetweenPackages() {
    slices()
        .matching("dev.fencecache.(**)")
        .should()
        .beFreeOfCycles()
        // The client registers its accessor there, to keep it out of the exported package.
        .ignoreDependency(
            resideInAPackage("dev.fencecache.client"),
            resideInAPackage("dev.fencecache.client.internal"))
        .check(PRODUCT_CLASSES.that(resideOutsideOfPackages(toPatterns(CYCLIC_LAYERS.stream()))));
  }

  @Test
  void constructsFreshAnswersOnlyInTheFreshnessRule() {
    constructors()
        .that()
        .areDeclaredIn(FreshAnswer.class)
        .should()
        .onlyBeCalled()
        .byClassesThat()
        .belongToAnyOf(FreshnessRule.class)
        .check(PRODUCT_CLASSES);
  }

  @Test
  void keepsStateMachinesFreeOfIoThreadsClocksAndUnseededRandomness() {
    createDeterminismRule(STATE_MACHINE_PACKAGES).check(PRODUCT_CLASSES);
  }

  @Test
  void detectsEachNondeterministicAccess() {
    JavaClasses example = new ClassFileImporter().importClasses(NondeterministicExample.class);

    assertThat(
            createDeterminismRule(List.of("tools"))
                .evaluate(example)
                .getFailureReport()
                .getDetails())
        .hasSize(5);
  }

  static final class NondeterministicExample {
    List<Object> readEnvironment() {
      return List.of(
          System.nanoTime(),
          Instant.now(),
          new Random(),
          new Random(1),
          Thread.ofVirtual(),
          Path.of("file"));
    }
  }

  private static ArchRule createDeterminismRule(List<String> packageNames) {
    return noClasses()
        .that()
        .resideInAnyPackage(toPatterns(packageNames.stream()))
        .should()
        .accessTargetWhere(
            describe(
                "the target is nondeterministic",
                (JavaAccess<?> access) ->
                    FORBIDDEN_ACCESS.matcher(access.getTarget().getFullName()).matches()));
  }

  private static String[] toPatterns(Stream<String> packageNames) {
    return packageNames.map(name -> "dev.fencecache." + name + "..").toArray(String[]::new);
  }
}
