# `put KEY -half` exited with 0 and committed nothing

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The usage was printed instead. Most commands also ignored a failed write to standard output.
- **Cause:** The parser read the value as `-h` and further letters.
- **Fix:** Short options are not clustered. A help option beside other arguments of a command with operands exits with 2, and an output error with 1.
- **Test:** `UsageErrorTest`.
- **Cost:** `put KEY --help` prints the help but exits with 2.
