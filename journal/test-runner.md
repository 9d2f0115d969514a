# Running the tests concurrently

## Problem

CI took 31 to 34 minutes on 32 cores, most of which stayed idle. Maven built and tested the modules in reactor order. Only the classes of `fencecache-cli` ran in parallel, three at a time. The 44 PostgreSQL classes could not, because their fixture reserved no port. The promotion check and the black-box tests followed, one after another. The first failing module hid all later results.

## Options

| Option | Result |
|---|---|
| `mvn -T` with `forkCount` | Not built. A module's tests still wait for the tests of the modules that it depends on, so PostgreSQL, the launcher and the command line stay in sequence. Each module also has its own fork limit, and nothing bounds their sum. |
| One `mvn failsafe:integration-test` per module | Not built. Without the `package` phase, Maven 3.8 finds the other modules only if they are installed. With it, the shaded jars are rewritten while other tests use them. |
| Build once, then schedule JUnit's console launcher and pytest from one queue | Chosen. `mvn verify` still works, serially. |
| Clone an `initdb` template | Rejected. `initdb` takes 1.0 s and a copy 0.08 s, so about 100 servers would save 90 s of job time, which is 10 s of the run. All copies would share one `system_identifier`, by which the product tells databases apart. |
| Error Prone in the main build | Rejected. The build with the linters took 209 s and 12 CPU minutes on the shared machine, against 30 s without, and every test waited for it. It now runs in a copy of the sources at the lowest priority. |

The risk of concurrency is a test that misses a deadline for lack of CPU. So a job declares its cores, at most one starts every 0.4 s, and none starts while the CPUs are over 70% busy.

## Measurements

One partial run on the shared machine, at a load average of 30 to 130 and with up to 42% of CPU time stolen, so all figures are high:

| Stage | Jobs | Sum of wall times | CPU time | Longest job |
|---|---|---|---|---|
| Build | 1 | 30 s | 83 s | |
| Linters | 5 | 265 s | 575 s | Java, 249 s |
| Models | 1 | 115 s | 516 s | |
| Unit tests | 12 | 466 s | 831 s | The simulator, 98 s |
| Integration tests, without the last dozen | 93 | 3,592 s | 6,139 s | `StoreScenarioIT`, 377 s |

CPU time bounds the run. `SharedSecretsIT` took 91 s of it on 32 CPUs and 101 s on two, so a small machine does no less work.

## Wrong guesses

- The tests of the shaded jars need a class path that only Failsafe composes, so they first ran inside the build. Within minutes one of them found a class loader leak, timed out twice, and kept every other test from starting. They are now a job that runs Maven in a copy.
- `-DskipTests` does not skip integration tests in Failsafe 3.6.1. The build now stops at `package`.
- Process ids repeat across namespaces, so JVMs collided in `/tmp/hsperfdata_root` and printed a warning to standard output. Each job now has its own.
- The load limit starved runs on a machine that other work kept busy. `--cores` therefore turns it off.

## The first idle runs

Two whole runs on an idle 32-core VM took 9.5 minutes each. In the second, `StoreScenarioIT` failed once while ten other clusters were starting: a read ended through the client's watchdog, which checks every 50 ms, instead of through its event loop. The likely cause is that the loop waited for a CPU just as the read timed out; the same failure appeared ten times at a load average of 200. The test is unchanged. The runner now gives both scenario classes 14 cores and a higher priority.

## A client that had not started

The test of a client that restarts during an outage failed once beside other load: second 7 of its run had no read. The runner excludes a killed client's requests until it can take them. That takes the 0.5 s of the fault, the JVM's start, and the client's whole warm-up of 3 s, since the cluster is down. On an idle machine the first read is at 4.4 s, so the test fails if the JVM needs about 4 s more.

With 24 busy processes on its four CPUs, the test failed at that assertion in one run of one. It is now the class `RestartedClientIT`, with the same workload and assertions, and has the scenario classes' cores and priority. It then passed beside the same load, also in one run. Ending the exclusion after a fixed time was rejected, because it would change every published score.
