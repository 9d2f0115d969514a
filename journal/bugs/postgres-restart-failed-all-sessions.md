# Some restarts told every session of lost commits

- **Found by:** a review of the limits in the manual.
- **How it showed:** every session failed after a restart without any loss, if the database had a view and a prepared transaction. So did each 1,000th restart.
- **Cause:** in both cases a fork cannot keep all versions, so the new history had no ancestor. But only versions were in doubt, and not the log.
- **Fix:** the history forks, and invalidates the prefixes concerned, which raises all their versions. `model/view_forks.pml` checks that, with two new mutants.
- **Tests:** `ForkIT.keepsLogAndInvalidatesOnly…`, and `test_token_survives_restart_with_view_and_prepared_transaction`.
