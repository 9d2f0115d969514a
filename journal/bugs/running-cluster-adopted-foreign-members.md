# A running cluster adopted the member list of a restored dump

- **Found by:** an independent test of the operator's tools.
- **How it showed:** a staging database was replaced by production's dump while its cluster ran. With shared secrets, staging's commits then went to production.
- **Cause:** after one publication, an origin skipped the check for foreign members for every later row.
- **Fix:** it skips the check only for the row that it reads after its own commit.
- **Test:** `ViewPublisherTest.ignoresForeignMembersThatReplaceOwnPublication`.
- **Cost:** none.
