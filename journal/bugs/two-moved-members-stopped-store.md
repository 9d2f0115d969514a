# The store never served after two members moved to new hosts

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after any publication, the documented recovery from two lost machines left a store that could neither serve nor publish.
- **Cause:** the stored member list shared the survivor's address, so the first leader adopted it and sent its peers' traffic to the lost machines.
- **Fix:** on the built-in store, a stored list counts only if it has a majority of the group's current addresses. A leader has reached such a majority, so a correct list has it too.
- **Test:** `ViewPublisherTest.keepsConfiguredMembersIfMajorityOfGroupHasMoved`.
- **Cost:** none.
