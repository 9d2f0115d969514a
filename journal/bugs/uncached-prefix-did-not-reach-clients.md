# A published uncached prefix did not reach clients

- **Found by:** independent tests of the core and of the Java client.
- **How it showed:** with the relays down, or a client's seed cut off, stock counts still came from caches long after `config publish`.
- **Cause:** views spread only through watches, and nothing proved that a client's was current.
- **Fix:** each probe carries the primary's view, or its hash if the receiver has it, and a new primary reads the row before it answers a probe. A version number would not do: a restore lowers it, and every configuration file has version 0. A first attempt read the row outside admission control, and the simulator found the primary above its read capacity.
- **Test:** `UncachedPrefixTest`, `ViewPublisherTest`, `RoutingTest.appliesUncachedPrefixOfPrimaryWhoseViewHasLowerVersion`.
- **Cost:** 17 bytes per probe and 8 per origin reply. A new primary's first probe can wait for one read. `config publish` takes 5 s longer when it adds a prefix.
