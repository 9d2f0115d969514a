"""Applies each mutant to a scratch copy of its classes and runs the simulator or a test on it."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

MUTANT_DIRECTORY = Path(__file__).resolve().parent
# The rarest mutant is caught by about one seed in 300.
MAX_SEED_COUNT = 30_000
THREADS_PER_MUTANT = 2
FAILURE_PATTERN = re.compile(r"^FAILED seed=(\d+) (\w+):", re.MULTILINE)
# A mutant that only crashes or stalls does not show that a wrong answer would be noticed.
LIVENESS_INVARIANTS = {"STATE_MACHINES_RUN", "CALL_COMPLETES_ONCE", "RECOVERY"}


class MutantError(Exception):
    """A mutant could not be applied, or was not caught."""


@dataclass(frozen=True)
class IntegrationTest:
    """A test that catches a mutant in place of the simulator."""

    class_name: str
    failure_message: str


@dataclass(frozen=True)
class Edit:
    """Replaces the only occurrence of `original`, ignoring whitespace, in one class or SQL file."""

    class_name: str
    original: str
    replacement: str
    test: dict[str, str] | None = None


@dataclass(frozen=True)
class Toolchain:
    java_home: Path
    library_directory: Path

    def compile_sources(self, directory: Path) -> None:
        result = subprocess.run(
            [f"{self.java_home}/bin/javac", "-proc:none", "-cp", f"{self.library_directory}/*"]
            + ["-d", str(directory), *map(str, directory.glob("*.java"))],
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != 0:
            raise MutantError(f"does not compile:\n{result.stderr}")

    def find_violation(
        self, class_directories: list[Path], first_seed: int, seed_count: int
    ) -> tuple[int, str] | None:
        """Returns a failing seed and the invariant that it violates."""
        class_path = os.pathsep.join(map(str, [*class_directories, self.library_directory / "*"]))
        result = subprocess.run(
            [f"{self.java_home}/bin/java", "-XX:+UseSerialGC", "-Xmx1g", "-cp", class_path]
            + ["dev.fencecache.cli.FenceCacheCommand", "simulate", "--max-failures=1"]
            + [f"--first-seed={first_seed}", f"--seed-count={seed_count}"]
            + [f"--threads={THREADS_PER_MUTANT}"],
            capture_output=True,
            text=True,
            check=False,
        )
        if match := FAILURE_PATTERN.search(result.stdout):
            return int(match[1]), match[2]
        if result.returncode != 0:
            raise MutantError(f"simulate ended with exit_code={result.returncode}:\n{result.stderr}")
        return None


def load_mutants() -> dict[str, list[Edit]]:
    with (MUTANT_DIRECTORY / "mutants.toml").open("rb") as file:
        catalog = tomllib.load(file)
    return {name: [Edit(**edit) for edit in edits] for name, edits in catalog.items()}


def find_source(class_name: str) -> Path:
    file_name = class_name if class_name.endswith(".sql") else f"{class_name}.java"
    sources = list(MUTANT_DIRECTORY.parent.glob(f"fencecache-*/src/main/**/{file_name}"))
    if len(sources) != 1:
        raise MutantError(f"class_name={class_name} matches {len(sources)} files, expected 1")
    return sources[0]


def apply_edit(edit: Edit, target: Path) -> None:
    source_path = target if target.exists() else find_source(edit.class_name)
    source = source_path.read_text(encoding="utf-8")
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit.original)))
    mutated, match_count = re.subn(pattern, lambda _: edit.replacement, source)
    if match_count != 1:
        raise MutantError(
            f"original={edit.original!r} occurs {match_count} times in {target.name}, expected 1"
        )
    target.write_text(mutated, encoding="utf-8")


def check_with_test(edits: list[Edit], test: IntegrationTest, directory: Path) -> str:
    """Builds a mutated copy of the project in `directory` and expects `test` to fail there."""
    project_directory = MUTANT_DIRECTORY.parent
    shutil.copy(project_directory / "pom.xml", directory)
    ignore_output = shutil.ignore_patterns("target", "node_modules")
    for pattern in ("examples", "fencecache-*", "packaging", "tools"):
        for module in project_directory.glob(pattern):
            shutil.copytree(module, directory / module.name, ignore=ignore_output)
    for edit in edits:
        apply_edit(edit, directory / find_source(edit.class_name).relative_to(project_directory))
    result = subprocess.run(
        ["mvn", "--batch-mode", "--quiet", "verify", "-Dtest=none", f"-Dit.test={test.class_name}"],
        cwd=directory,
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode == 0:
        raise MutantError(f"survived {test.class_name}")
    if test.failure_message not in result.stdout:
        raise MutantError(f"failed without {test.failure_message!r}:\n{result.stdout}")
    return f"{test.class_name} {test.failure_message}"


def check_mutant(edits: list[Edit], toolchain: Toolchain) -> str:
    """Returns how the mutant was caught, or raises MutantError."""
    with tempfile.TemporaryDirectory(prefix="fencecache-mutant-") as directory_name:
        directory = Path(directory_name)
        if edits[0].test is not None:
            return check_with_test(edits, IntegrationTest(**edits[0].test), directory)
        for edit in edits:
            apply_edit(edit, directory / f"{edit.class_name}.java")
        toolchain.compile_sources(directory)
        violation = toolchain.find_violation([directory], 1, MAX_SEED_COUNT)
    if violation is None:
        raise MutantError(f"survived seed_count={MAX_SEED_COUNT}")
    seed, invariant = violation
    if invariant in LIVENESS_INVARIANTS:
        raise MutantError(f"seed={seed} violates {invariant}, which is not a safety invariant")
    if toolchain.find_violation([], seed, 1) is not None:
        raise MutantError(f"seed={seed} also fails without the mutant")
    return f"seed={seed} {invariant}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--java-home", type=Path, required=True)
    parser.add_argument("--library", type=Path, required=True, help="directory of the built jars")
    parser.add_argument("--jobs", type=int, default=min(4, max(1, (os.cpu_count() or 1) // 2)))
    parser.add_argument("names", nargs="*", help="the mutants to check; all by default")
    arguments = parser.parse_args()
    mutants = load_mutants()
    names: list[str] = arguments.names or list(mutants)
    if unknown_names := sorted(set(names) - set(mutants)):
        parser.error(f"unknown mutants: {', '.join(unknown_names)}")
    toolchain = Toolchain(arguments.java_home, arguments.library)

    caught_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        checks = [executor.submit(check_mutant, mutants[name], toolchain) for name in names]
        for name, check in zip(names, checks, strict=True):
            try:
                print(f"caught  {name:<44}{check.result()}", flush=True)
                caught_count += 1
            except MutantError as error:
                print(f"FAILED  {name:<44}{error}", flush=True)
    print(f"{caught_count} of {len(names)} code mutants caught")
    return 0 if caught_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
