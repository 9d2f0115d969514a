# Authentication by default

## Problem

A loopback cluster on the built-in store let any local process read and commit. A test that wrote without a credential showed it.

The default had to change for new clusters and stay for existing ones. `up` and `init` have always written `authentication` into the file, so only a hand-written file can lack the key.

## Options

| Option | Result |
|---|---|
| Change the default for every file | An existing hand-written cluster would refuse its applications after an upgrade. |
| Configuration format 2 with the new default | `format_version` is optional, so a new hand-written file looks like an old one, and would stay open. |
| Decide by whether the cluster has secrets | Chosen. No cluster runs without secrets, and only `up`, `init` and `config generate` create them. Each now writes the key first. A file that has secrets and no key is therefore from an earlier release. |

The format stays at version 1.

## Exceptions

`InProcessServer` still accepts anonymous clients. It holds only a test's rows, and applications' tests pass it nothing but the seeds. The benchmarks without TLS also stay anonymous, as the peers that they compare with are.

`up` prints the path of the credential and never its contents, because its output reaches logs. A test runs the printed `redis-cli` and `curl` commands, with a quote and a dollar sign in the path.
