# A host gateway accepted a revoked credential after its seed had failed silently

- **Found by:** a tester of the fixes for overload and credentials.
- **Symptom:** The only seed lost power during a rotation. New connections committed with the revoked value for 115 s, instead of the documented 10 s.
- **Cause:** An open connection to a seed counted as a confirmation of the previous value, and only TCP keepalive closed it.
- **Fix:** The acceptance expires 10 s after the last handshake or ping that a seed has answered. A connection is replaced once its ping has waited 5 s.
- **Sibling:** None. The admin port accepts no previous value, since no seed can confirm a monitoring credential.
- **Test:** `test_port_accepts_previous_value_only_while_a_seed_replies`.
