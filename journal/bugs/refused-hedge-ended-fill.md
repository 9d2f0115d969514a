# A refused hedge failed a read whose hit was on its way

- **Found by:** a review of the read path.
- **Symptom:** While the origins were overloaded, a read failed although the key's owner in another zone answered it 20 ms later.
- **Cause:** `LeaseFill` ended at the first error of its database read, even if that was only a hedge.
- **Fix:** The error ends the fill once the source has missed, failed or exceeded its existing limit of 100 ms.
- **Test:** `ZoneFillTest.awaitsHitOfSlowOwnerWhenOriginsRefuseHedge`.
- **Cost:** With a silent source, the refusal comes up to 200 ms later.
