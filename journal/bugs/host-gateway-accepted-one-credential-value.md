# A host gateway could not rotate its credential without refusals

- **Found by:** a tester of the contracts with outside libraries.
- **How it showed:** its port refused the new value before a restart, and the old one afterwards.
- **Cause:** it read only the named file, while members also read the `.next` and `.previous` files.
- **Fix:** both use `CredentialRotation.readAcceptedDigests`, for the monitoring credential too. Like a member, the gateway is restarted after each step.
- **Test:** `test_port_accepts_both_values_of_a_rotating_credential`.
