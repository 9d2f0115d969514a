"""Runs the tests and linters concurrently. See docs/testing.md."""
