# A removed standby stopped the cluster and could not be excluded

- **Found by:** a test of operator commands.
- **Symptom:** after `member remove`, the standby was stopped before the origins were restarted. Their error advised `postgres exclude`, which refused the id. An exclusion of a removed replica also kept `StandbyExcluded` firing.
- **Cause:** origins read their instances at start-up, and the command read the new file. The metric counted every stored exclusion.
- **Fix:** the command also accepts the candidates that the serving origin has stored. The metric counts only the origin's instances.
- **Test:** `OutdatedConfigurationIT`.
- **Cost:** the exclusion's row remains. It ends like any other if a replica is added under that id.
