# A refused commit's token gave its connection a history error

- **Found by:** the independent check of a promotion.
- **How it showed:** a connection opened during an outage and got only refusals. Its first later command, with a current token, got `HISTORYCHANGED`.
- **Cause:** the connection took a commit's token before the commit had an outcome, although it covers only the tokens of successful commands.
- **Fix:** it takes the token with the receipt. Reads already take theirs with the answer.
- **Test:** `PipelineTest.reportsNoLossForTokenOfRefusedCommit`.
- **Cost:** none.
