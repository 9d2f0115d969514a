-- The SQL that fallback.sql runs. Its parameter is the text that follows the prefix in a key.
CREATE TABLE fencecache.value_query (
  key_prefix text COLLATE "C" PRIMARY KEY,
  key_test text NOT NULL,  -- Returns whether the key has its one spelling, or raises a data exception.
  query text NOT NULL,
  has_references boolean NOT NULL,
  referenced_prefixes text[] COLLATE "C" NOT NULL
);
