# A repeated commit had a higher version than a later write

- **Found by:** a check of recorded histories.
- **Symptom:** a failover kept two writes of a key and lost their round. A repeat of the first then returned a version above the one that a reader had got for the second.
- **Cause:** a repeat always returned the version as the fork had raised it.
- **Fix:** it does so only while that is the key's current version, which a condition needs. Otherwise it returns the version of the first attempt.
- **Test:** `ForkIT.repeatsSurvivingCommitWithLowerVersionThanLaterWriteHadBeforeFailover`.
- **Cost:** one lookup for each repeated write whose version a fork has raised.
