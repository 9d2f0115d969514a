# A revoked credential still committed on every host

- **Found by:** a tester of the operator's tools.
- **How it showed:** after the three documented steps, the old commit credential authenticated and wrote to PostgreSQL. `status --check` reported a healthy cluster.
- **Cause:** for `read`, `commit` and `admin`, the steps distributed `hosts/` only while the old value was still the current one. The last step then deleted a file that no host had. The test used a local cluster, whose nodes read the original files.
- **Fix:** the last step distributes `hosts/` for every credential. `status` compares the values that each node accepts with `secrets/`, so `--check` fails if a host was missed, for whatever reason.
- **Test:** `test_status_fails_while_a_node_accepts_a_revoked_value`.
- **Cost:** one more request per node in each `status`.
