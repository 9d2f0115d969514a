# A backup origin served the old primary after a standby was made promotable

- **Found by:** a test of configuration changes during a failover.
- **Symptom:** a standby was deleted from `unpromotable_replicas`, and the rolling restart had not reached the backup origin. A partition cut off the standby, which was promoted. The backup took over, confirmed stale reads and acknowledged commits that the new primary lacked. `status --check` had reported a healthy cluster.
- **Cause:** that setting is not published, so no version shows which file is newer. The backup's first round dropped the stored candidate.
- **Fix:** the backup origin refuses to drop a stored candidate that its file lists as unpromotable, unless that is excluded. `status --check` warns while origins list different candidates.
- **Test:** `OutdatedConfigurationIT`, `ClusterStatusTest`.
- **Cost:** in the opposite change, a backup with the new file cannot take over until the primary's origin has served with it.
- **Open:** the primary's own origin still drops a candidate that its file lacks, because that is how a standby becomes unpromotable. It would have to watch the standby until that has replayed the change, which stops the cluster if the standby is down. `test_commit_survives_promotion_with_different_files` is the expected failure.
