"""Lists the jobs of each stage."""

import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from .job import PROJECT_DIRECTORY, Job

NameFilter = Callable[[str], bool]

BLACK_BOX_DIRECTORY = PROJECT_DIRECTORY / "tests"
CLASSPATH_FILE = "target/test-classpath.txt"
# What an integration test class needs, by module. The others start a cluster of processes.
CORE_COUNTS = {"fencecache-postgres": 1, "fencecache-simulator": 1, "fencecache-store": 3}
CLUSTER_CORE_COUNT = 3
# These fail if a client waits for a CPU while it starts or a call times out, so they get idle cores and precedence.
LATENCY_SENSITIVE_JOBS = {
    "fencecache-cli/StoreScenarioIT",
    "fencecache-cli/PostgresScenarioIT",
    "fencecache-tools/RestartedClientIT",
}
LATENCY_SENSITIVE_CORE_COUNT = 14
JVM_OPTIONS = [
    "-enableassertions",
    "--enable-native-access=ALL-UNNAMED",
    "--sun-misc-unsafe-memory-access=allow",
    "-XX:ParallelGCThreads=4",
    f"-Dfencecache.home={PROJECT_DIRECTORY}",
]


def create_build_job(is_quick: bool) -> Job:
    return Job("build", "build", ["scripts/build-tests", *([] if is_quick else ["-Prelease"])], core_count=1)


def list_script_checks() -> list[Job]:
    languages = ["shell", "python", "javascript"]
    return [
        *(Job(f"lint/{language}", "lint", ["scripts/lint", language]) for language in languages),
        Job("lint/alerts", "lint", ["scripts/check-alerts"]),
    ]


def create_java_lint_job() -> Job:
    return Job("lint/java", "lint", ["scripts/lint", "java"])


def create_model_job() -> Job:
    return Job("model", "model", ["scripts/check-model"])


def list_java_jobs(is_selected: NameFilter, is_quick: bool, properties: list[str]) -> Iterator[Job]:
    """Yields a job for each module's unit tests, and one for each integration test class."""
    for module_name in re.findall("<module>(.*)</module>", (PROJECT_DIRECTORY / "pom.xml").read_text()):
        module = PROJECT_DIRECTORY / module_name
        names = {name: f"{module_name}/{name.rpartition('.')[2]}" for name in list_test_classes(module)}
        if module_name == "packaging/launcher":
            if not is_quick and any(map(is_selected, names.values())):
                # Maven may have to download, so this job has no namespaces.
                yield Job(module_name, "integration", ["scripts/check-shaded-jars"], core_count=CLUSTER_CORE_COUNT)
            continue
        unit_name = f"{module_name}/unit"
        unit_classes = [
            name for name in names if name.endswith("Test") and (is_selected(names[name]) or is_selected(unit_name))
        ]
        if unit_classes:
            command = create_junit_command(module, unit_classes, properties)
            yield Job(unit_name, "unit", command, module, core_count=2, is_isolated=True)
        if is_quick and module_name != "fencecache-simulator":
            continue
        for class_name, job_name in names.items():
            if class_name.endswith("IT") and is_selected(job_name):
                command = create_junit_command(module, [class_name], properties)
                core_count = CORE_COUNTS.get(module_name, CLUSTER_CORE_COUNT)
                if job_name in LATENCY_SENSITIVE_JOBS:
                    core_count = LATENCY_SENSITIVE_CORE_COUNT
                    # Without the privilege, nice prints a warning and runs the command unchanged.
                    command = ["nice", "-n", "-10", *command]
                yield Job(job_name, "integration", command, module, core_count, is_isolated=True)


def list_test_classes(module: Path) -> Iterator[str]:
    source_directory = module / "src/test/java"
    for source in sorted(source_directory.rglob("*.java")):
        if source.stem.endswith(("Test", "IT")) and f"abstract class {source.stem} " not in source.read_text():
            yield ".".join(source.relative_to(source_directory).with_suffix("").parts)


def create_junit_command(module: Path, class_names: list[str], properties: list[str]) -> list[str]:
    entries = [str(module / "target/test-classes"), str(module / "target/classes")]
    entries += (module / CLASSPATH_FILE).read_text().strip().split(os.pathsep)
    # The servers that the starter's tests run need the unshaded client, which the shaded one would hide.
    classpath = os.pathsep.join(entry for entry in entries if "/packaging/client/" not in entry)
    return [
        # As an argument, the class path would fill every process listing.
        "env",
        f"CLASSPATH={classpath}",
        f"{os.environ['JAVA_HOME']}/bin/java",
        *JVM_OPTIONS,
        *(f"-D{assignment}" for assignment in properties),
        "org.junit.platform.console.ConsoleLauncher",
        "execute",
        "--disable-banner",
        "--disable-ansi-colors",
        "--details=tree",
        "--details-theme=ascii",
        "--fail-if-no-tests",
        "--include-classname=.*",
        *(f"--select-class={name}" for name in class_names),
    ]


def list_black_box_jobs(is_selected: NameFilter, is_slow: bool) -> Iterator[Job]:
    """Yields a job for each test in tests/, and one for the unit tests of the independent checker."""
    pytest = [sys.executable, "-B", "-m", "pytest", "-m", "slow" if is_slow else "not slow"]
    collect_command = [*pytest, "--collect-only", "--quiet"]
    listing = subprocess.run(collect_command, cwd=BLACK_BOX_DIRECTORY, capture_output=True, text=True, check=False)
    if listing.returncode != 0:
        # It fails again, and is reported like any other job.
        yield Job("tests/collection", "black-box", collect_command, BLACK_BOX_DIRECTORY, core_count=1)
    core_counts: dict[str, int] = {}
    for match in re.finditer(r"^(\S+\.py)::.*", listing.stdout, re.MULTILINE):
        if match[1].startswith("independent_check/"):
            core_counts[match[1]] = 1
        else:
            core_counts[match[0]] = CLUSTER_CORE_COUNT
    for test_id, core_count in core_counts.items():
        name = f"tests/{test_id}"
        if is_selected(name):
            yield Job(name, "black-box", [*pytest, test_id], BLACK_BOX_DIRECTORY, core_count, is_isolated=True)
