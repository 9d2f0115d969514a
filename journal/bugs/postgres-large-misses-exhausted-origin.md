# Misses of large rows filled an origin's heap and failed the table's other misses

- **Found by:** an independent test of resource limits.
- **How it showed:** during 600 simultaneous misses of 1 MB rows, the origin reached 4.2 GB and reads of small rows timed out.
- **Cause:** a query took about 128 keys before any size was known, timed out, and moved the table to its slow queue. Replies of reads in progress also ignored their connection's backlog, until the origin closed it.
- **Fix:** the statement computes one value per step and stops after 1 MiB. Incomplete reads run again with the reply limit of 16 MiB, behind new reads and with the fewest keys first, and are refused as `UNAVAILABLE` after 2 s. Values that wait for a round or for a slow connection are limited too.
- **Later fix:** an origin refused all reads of a connection that had a backlog of replies, also those of small rows. It cannot know a size before the read, so it now reads and drops only a large reply; small replies have their own 4 MiB (`ReplyBacklog`; `test_burst_of_large_misses_leaves_small_row_readable`). A dropped reply wastes its database read.
- **That test then failed under load.** On two cores the small read timed out in most runs. Its reply waited behind 17 MB in the sockets' buffers, because three queries of 16 MiB produced values faster than the gateway's loop consumed them. One deferred query now runs at a time, and stops at 4 MiB. In three runs each, the slowest small read fell from over 3 s to 0.9-1.4 s, and their number in 10 s rose from 6-10 to 42-94. Large replies also wait outside the connection, which by itself changed nothing. Taking 2,048 keys into each first query did not help, and was dropped.
- **Test:** `LargeReadIT`.
- **Cost:** a read above 1 MiB fetches its first values twice, and large misses use one backend.
