# A gateway held memory that `buffer_memory` did not count

- **Found by:** a review of the gateway's buffers, after one heap exhaustion in `scripts/check-limits`. That run left no heap dump and did not repeat, so which cause it had is unknown.
- **Symptom:** 9,900 HTTP callers that each sent 3,000 one-byte chunks kept a heap of 256 MiB full, with a `buffer_memory` of 64 MiB, and the gateway stopped answering. Open `MULTI` blocks, queued replies and large headers each caused allocation stalls.
- **Cause and fix:**

  | Uncounted memory | Bytes per connection in the test | Fix |
  |---|---|---|
  | One pending call kept all keys of a closed or answered read, and of its whole block | 560,000 | The command releases them. |
  | A closed connection kept its open `MULTI` block while a call or task referred to it | 540,000 | The close empties the block. |
  | An HTTP connection's input queue kept its largest capacity | 60,000 | It is a linked list. |
  | A queued reply such as `PONG` counted as 0 bytes | 41,000 | It counts as 128. |
  | A pending HTTP read kept all request headers | 24,000 | It keeps only the preconditions. |

  Netty's decoder still keeps a buffer for an HTTP connection's longest line, which has at most 8 KiB. The fixed 512 MiB of a gateway's heap cover that at 10,000 connections.
- **Test:** `RetainedMemoryTest`. Under the same flood of chunks, a class histogram now shows 125 MB live, but the event loop is so busy that another caller's read times out.
- **Cost:** A few small allocations per HTTP request; not measured.
