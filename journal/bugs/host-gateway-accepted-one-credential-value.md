# A host gateway could not rotate its credential without refusals

- **Found by:** a tester of the contracts with outside libraries.
- **How it showed:** its port refused the new value before a restart, and the old one afterwards.
- **Cause:** it read only the named file, while members also read the `.next` and `.previous` files.
- **Fix:** it also accepts the `.next` file, for the monitoring credential too.
- **Failed first:** accepting `.previous` as well, like a member. A reviewer showed that a gateway restarted in step 2 then kept a revoked value, which no status check sees. That version also read the file twice, which fails on a pipe.
- **Second fix:** a gateway that restarted with the switched file refused the old value before `credential revoke`. It now accepts `.previous` while a connection to a seed, opened with that value, shows that the cluster does. Nodes revoke only by restarting, so [each reply](silent-seed-kept-revoked-credential.md) on it confirms the value. Open connections share the value's set of permissions, which the revocation empties.
- **Remainder:** no node's cluster port accepts the monitoring credential, so its previous value cannot be checked and stays refused.
- **Test:** `test_port_accepts_both_values_of_a_rotating_credential`, `test_port_refuses_previous_value_after_restart`, `test_port_accepts_previous_value_until_revocation`.
- **Cost:** with a `.previous` file, one thread, and one connection per seed, with five pings a second, until the revocation.
