"""The command line of scripts/test."""

import argparse
import shutil
import signal
import sys

from . import discovery, machine, report
from .job import LOG_DIRECTORY, Job
from .scheduler import Scheduler

TIMEOUT_S = 1200
SLOW_TIMEOUT_S = 3600


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description="Builds the project and runs its tests.")
    parser.add_argument("names", nargs="*", metavar="NAME", help="run only the jobs and classes whose names contain it")
    tier = parser.add_mutually_exclusive_group()
    tier.add_argument("--quick", action="store_true", help="run only the linters, unit tests and simulation")
    tier.add_argument("--all", action="store_true", help="also run the linters and the model checker")
    tier.add_argument("--slow", action="store_true", help="run only the black-box tests with the marker slow")
    parser.add_argument("--cores", type=int, metavar="N", help="use N cores whatever the load is")
    parser.add_argument("--no-build", action="store_true", help="use the previous run's build")
    parser.add_argument("--store-durations", action="store_true", help="after a full run, update the order of jobs")
    parser.add_argument("-D", dest="properties", action="append", default=[], metavar="KEY=VALUE",
                        help="set a system property of the Java tests")
    return parser.parse_intermixed_args()


def run_stages(arguments: argparse.Namespace, scheduler: Scheduler) -> None:
    def is_selected(name: str) -> bool:
        return not arguments.names or any(part in name for part in arguments.names)

    def submit_checks(jobs: list[Job]) -> None:
        scheduler.submit_jobs(job for job in jobs if is_selected(job.name))

    has_linters = arguments.all or arguments.quick
    if has_linters:
        submit_checks(discovery.list_script_checks())
    if arguments.all:
        submit_checks([discovery.create_model_job()])
    if not arguments.no_build and scheduler.run_job(discovery.create_build_job(arguments.quick)).failure:
        return
    if has_linters:
        submit_checks([discovery.create_java_lint_job()])
    jobs: list[Job] = []
    if not arguments.slow:
        jobs += discovery.list_java_jobs(is_selected, arguments.quick, arguments.properties)
    if not arguments.quick and scheduler.has_namespaces:
        jobs += discovery.list_black_box_jobs(is_selected, arguments.slow)
    scheduler.submit_jobs(report.sort_longest_first(jobs))
    scheduler.run_remaining_jobs()
    if all(result.job.stage == "build" for result in scheduler.results):
        sys.exit(f"error: names={arguments.names} select no test")


def main() -> int:
    arguments = parse_arguments()
    has_namespaces = machine.can_create_namespaces()
    if not has_namespaces and not arguments.quick:
        reason = "the black-box tests need root, to create network namespaces"
        if arguments.all or arguments.slow:
            sys.exit(f"error: {reason}")
        print(f"Running only the Java tests: {reason}.")
    shutil.rmtree(LOG_DIRECTORY, ignore_errors=True)
    LOG_DIRECTORY.mkdir(parents=True)
    capacity = machine.Capacity(arguments.cores, max_load=1) if arguments.cores else machine.detect_capacity()
    print(f"Using {capacity.core_count} cores. Each job's log is in {LOG_DIRECTORY}.", flush=True)
    timeout_s = SLOW_TIMEOUT_S if arguments.slow else TIMEOUT_S
    scheduler = Scheduler(capacity, timeout_s, has_namespaces, report.print_result)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run_stages(arguments, scheduler)
    except KeyboardInterrupt:
        report.print_summary(scheduler.results)
        sys.exit(f"interrupted while running {[running.job.name for running in scheduler.running]}")
    finally:
        scheduler.kill_jobs()
    report.print_summary(scheduler.results)
    if any(result.failure for result in scheduler.results):
        return 1
    if arguments.store_durations:
        report.store_durations(scheduler.results)
    return 0


sys.exit(main())
