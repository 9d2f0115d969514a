# Reads of a listing that was behind added permanent rows

- **Found by:** a review.
- **Symptom:** `write_summary` kept a row for each list key that was read while its listing was behind, whether or not the list ever had an item.
- **Cause:** Such a read records two writes of its key, and a list's summary is never deleted.
- **Fix:** A key without writes is only invalidated, and its answer takes a drawn write number as its version. Any later write or draw has a higher number, and the round that serves the listing again raises the offset above it. The second write of a read never counts. Deleting the rows afterwards would lower versions, or need a flush of the view. Keys that were written still keep their rows; see `postgres-empty-list-keeps-version.md`.
- **Test:** `ListingBypassIT`.
- **Cost:** One lookup of the key's writes per read of a listing that is behind.
