# After an interrupted Python read, the next one returned another key's value

- **Found by:** a tester with real applications for redis-py 4.4, and a tester of connectors for 8.1.
- **Symptom:** After a gevent timeout, or the signal of a task's time limit, reads returned the value of an earlier key.
- **Cause:** redis-py returned the connection to its pool with replies unread. Version 4.4 did so for any interruption, and every version does between two replies.
- **Fix:** `transport.py` takes the connection from the pool itself, and closes it on any exception, also during the handshake.
- **Test:** `test_discards_reply_of_interrupted_read` and `test_discards_replies_after_interruption_between_them`.
