# A host gateway could not rotate its credential without refusals

- **Found by:** a tester of the contracts with outside libraries.
- **How it showed:** its port refused the new value before a restart, and the old one afterwards.
- **Cause:** it read only the named file, while members also read the `.next` and `.previous` files.
- **Fix:** it also accepts the `.next` file, for the monitoring credential too.
- **Failed first:** accepting `.previous` as well, like a member. A reviewer showed that a gateway restarted in step 2 then kept a revoked value, which no status check sees. That version also read the file twice, which fails on a pipe.
- **Open:** a gateway that restarts with the switched file refuses the old value before `credential revoke`. To accept it safely, the gateway would have to ask the cluster whether it is still valid, and close its connections afterwards. `test_port_accepts_previous_value_until_revocation` is expected to fail.
- **Test:** `test_port_accepts_both_values_of_a_rotating_credential`, `test_port_refuses_previous_value_after_restart`.
