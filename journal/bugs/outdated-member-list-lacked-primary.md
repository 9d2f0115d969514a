# An outdated member list stopped the cluster

- **Found by:** an independent test of the operator's tools.
- **How it showed:** a restored dump, or an earlier cluster at the same addresses, left a member row without the promoted PostgreSQL server's origin. On the built-in store, survivors that were restarted one at a time passed a lost member's old address to each other. Nothing served, so no correction could be published.
- **Cause:** the file's view has version 0, so any published list replaced it.
- **Fix:** an origin ignores the members of a row that is older than its file's `published_version` or has another cluster's fingerprint. A list that is not newer than the file takes the file's origins and their addresses. `config publish` overwrites another cluster's row if the primary uses the file's members.
- **Test:** `ViewPublisherTest`, `ViewPublicationIT.publishesOverUnusedMembersOfEarlierCluster`.
- **Cost:** an unpublished edit of an origin's address takes effect in each origin that restarts with it. After a change of `signing.secret`, the files' members apply until the next publication.
