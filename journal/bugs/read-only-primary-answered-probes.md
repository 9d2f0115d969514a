# A primary that was made read-only kept answering probes

- **Found by:** a review of the failover rules.
- **Symptom:** an old primary that had been fenced with `default_transaction_read_only` confirmed stale reads for as long as it ran.
- **Cause:** a round without writes changes nothing, so it succeeded.
- **Fix:** each round reports the setting, and the origin refuses the server as `read_only`. A setting of the database or role reaches only sessions that start later.
- **Test:** `ReplacedPrimaryIT.refusesIdlePrimaryWhileItIsReadOnly`.
- **Cost:** reads stop on an idle primary that is read-only for another reason. They already stopped if a transaction had to be recorded.
