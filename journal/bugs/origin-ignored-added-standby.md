# An origin with an old file acknowledged commits that an added standby lacked

- **Found by:** a tester of the operator's tools.
- **Symptom:** after `member add replica`, an origin that had not been restarted acknowledged a commit while the new asynchronous standby was down. Its promotion lost the commit.
- **Cause:** the durability rule knew only the instances of the origin's file.
- **Fix:** a published replica that the file lacks counts as a promotable standby, also for `import`. Each origin with such a file reports `outdated_file`, which fails `status --check`.
- **Test:** `OutdatedConfigurationIT.refusesOnlyCommitsWhileAdoptedListHasReplicaThatFileLacks`.
- **Cost:** the member list gives a drained replica the role of the fallback origin. An added fallback origin with another id than `primary-2` therefore counts as a standby until the origins are restarted.
