"""The checks and benchmarks that the scripts of scripts/ run on a harness cluster."""
