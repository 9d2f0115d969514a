# init --zones on several loopback addresses gave a replica another host's zone

- **Found by:** a tester of earlier leads.
- **How it showed:** `replica-1` on the second host had the first zone.
- **Cause:** members on any loopback address took the zones in turn, while the replicas' hosts are rotated.
- **Fix:** only those of a single loopback host take turns.
- **Test:** `InitZonesTest.givesEachMemberTheZoneOfItsLoopbackAddress`.
