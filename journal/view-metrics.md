# Metrics by view, and spans

No metric showed a latency, or which view was slow. The limit for adding them was 2% of a hit, which is 3 ns of a near hit.

| Read | Recorded | Why |
|---|---|---|
| A near hit | One in 256, chosen by a hash of the key and the time, as a count | Finding the view or reading the clock again would exceed the limit. |
| A cache node's or the database's answer | Each, in a histogram | It costs microseconds anyway. |

For the same reason a span begins only once a call has left the caller's thread.

A loop of near hits over 256 keys took 133, 149, 153 and 135 ns without meters and tracer, and 139, 149, 140 and 129 ns with them. Those are the best batches of four alternating runs on a busy machine. They show no cost, but their noise exceeds 2%. The cost for a gateway was not measured.

The first version found the view by the prefix hash that tokens use. That covers only 16 bytes, so `category_listing_a` and `category_listing_b` would have shared a label.
