# A suspended `import` or migration kept its locks

- **Found by:** a review of the locks that only a client can end.
- **Symptom:** none was seen. A suspended `import` would keep its row locks, and `install --migration` its table locks, without limit.
- **Cause:** only origins set a timeout for an idle transaction.
- **Fix:** the server ends an import's transaction after 30 s without a statement, and a migration's after 10 s.
- **Test:** `AbandonedSessionIT.limitsIdleTimeOfImportAndMigration`.
- **Cost:** a command that is suspended in the middle of sending one statement is still not covered.
