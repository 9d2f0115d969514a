# After 255 starts, an interrupted start disabled a member

- **Found by:** an independent test of the store at full size.
- **How it showed:** a member whose start only one peer had recorded moved its intact data to `damaged/`, and exited at every later start.
- **Cause:** the start record keeps 256 ids. Merging the second peer's list pushed out the first peer's latest id.
- **Fix:** each peer's latest id is merged last. The same limit made two intact members look older than a directory from before 256 starts of each, and both discarded their data. A full record that shares no start with a peer's is no longer taken for the older one.
- **Test:** the two `ManyStarts` tests of `ForeignDirectoryIT`.
- **Cost:** in the second case the members wait until the operator empties the old directory.
