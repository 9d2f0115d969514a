# Two names of one host passed `init`

- **Found by:** a comparison of the promises with the code.
- **How it showed:** `--hosts a.example,b.example,alias.example` put two store members on one disk, whose loss could lose acknowledged writes.
- **Cause:** `init` and `member replace` compared the names.
- **Fix:** both also compare the resolved addresses. A member with an empty directory refuses to start if exactly one other member has an address of its machine under another name. That finds a second address, and names that did not resolve for `init`. Three members on one machine start, as a local cluster needs.
- **Sibling:** the first fix ignored loopback addresses. A tester of the store showed that Debian maps a machine's own two names to `127.0.1.1`, so the comparison now counts them.
- **Test:** `test_init_refuses_two_names_of_one_host` and `test_new_store_member_refuses_machine_with_address_of_another`.
- **Cost:** `init` and a member's first start resolve the members' names. In an existing cluster with such names, one of the two members must move before either is refilled from an empty directory.
- **Not covered:** two containers or virtual machines on one disk. Comparing the kernels' boot ids would find the containers, but changes the members' protocol. A scheduler can also move pods together for a while, and a refusal would then stop a running store.
