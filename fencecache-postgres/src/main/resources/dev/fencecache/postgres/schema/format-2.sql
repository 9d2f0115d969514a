UPDATE fencecache.installation SET format_version = 2 WHERE true;

-- The transactions that wrote so many rows that their triggers stopped recording. A visible row
-- changes its table's fingerprint, until an "every key" batch deletes it.
CREATE TABLE fencecache.bulk_write (
  transaction_id xid8,
  key_prefix text COLLATE "C",
  PRIMARY KEY (key_prefix, transaction_id)
);
