# Redefining a view's key made its referrers show other rows

- **Found by:** a review.
- **Symptom:** After a view took another column of the same type as its key, the installed views that reference it showed the row with that column's value.
- **Cause:** `ReferenceCheck` compared only types.
- **Fix:** `install` refuses the change unless the referrers are installed with it. A renamed column needs no such step.
- **Test:** `RedefinitionIT.redefinesKeyOfReferencedViewOnlyWithItsReferrers`.
- **Cost:** None.
