# A member did not start on a nearly full disk

- **Found by:** an independent test of the fix for a failed sync.
- **How it showed:** with 4 MiB free and 7 MiB in the open segment, the member exited with "No space left on device".
- **Cause:** each start copied the open segment.
- **Fix:** with less than 128 MiB free, the member overwrites the segment with its own bytes, by direct I/O where the file system has it. Otherwise it still copies, which depends on no state of the old file.
- **Test:** `DataDirectoryTest.rewritesOpenSegmentInPlaceOnFullDisk`.
- **Cost:** none. A copy-on-write file system still needs the space.
