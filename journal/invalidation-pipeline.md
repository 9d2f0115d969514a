# The invalidation pipeline

## Finding the primary

Polling the primary from every client would make its load grow with the number of clients, and a deposed primary answers a ping. Only the real primary can answer a probe, so a search is a probe sent to more origins each 100 ms. An idle locator sends nothing.

## Detecting a lagging relay

A timeout catches a dead relay, but not one that is cut off from the primary and still sends idle batches. Comparing its position with a probe would make every subscriber switch endlessly while the whole pipeline is backed up. A subscriber therefore compares with a standby relay, and switches only if that one is ahead.

## Heartbeats without relays

Numbered deletes need slot heartbeats, which at first travelled only through the relays. With every relay down, all entries expired after 4.5 s although the writers' deletes still arrived. A node whose proven age exceeds 1.25 s now polls the primary's origin four times a second, until a relay's heartbeat has caught up. The origin answers all nodes from one read of the counts, so only its message count grows with the nodes, and only during such an outage. In the scripted scenario, 12 s without any relay cost no database read.

## Known limit of the injected throttle

A new primary learns the throttle's position from the relays that resume. If all relays restart during the same failover, the replayed minute is charged again, which is stricter than the fault's definition.
