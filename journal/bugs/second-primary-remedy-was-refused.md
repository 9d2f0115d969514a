# The advised remedy for `second_primary` was refused

- **Found by:** a tester of earlier leads.
- **Symptom:** `status` advised removing the promoted replica, and `member remove` called its server the primary.
- **Cause:** the advice could not work. A removal is a commit, and no origin commits while two servers accept writes. The command also chose the primary by the later timeline.
- **Fix:** `status` and the command both say to stop that server first. A removal that only edits files was rejected: running origins would not learn of it, and nothing shows which server the application has written to.
- **Test:** `CommandDurabilityIT.importsNothingWhileTwoServersAcceptWrites`.
