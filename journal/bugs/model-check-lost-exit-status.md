# The model check failed although every row was verified

- **Found by:** a run of `.ci/run` on a loaded machine.
- **Symptom:** "wait: pid 20723 is not a child of this shell", and 28 of 29 rows counted as passed.
- **Cause:** Bash no longer had the exit status of a job that had ended earlier. Reuse of its process id is likely, but was not shown.
- **Fix:** Each row that passes appends a line to a file, and the script counts the lines.
- **Test:** None reproduces the race. With `MODEL_MEMORY_LIMIT_MIB=1`, the script still fails.
