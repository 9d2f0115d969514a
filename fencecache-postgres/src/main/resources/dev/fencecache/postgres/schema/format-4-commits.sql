-- The tables and types of format 4 that commits use.

-- The SQL fragments that write w.value to the row t. All are NULL if the value sets no column.
CREATE TYPE fencecache.field_mapping AS (
  column_list text,
  from_item text,    -- Follows w in the FROM clause, if the lists below need it.
  insert_list text,  -- The columns' values in a new row.
  update_list text   -- The columns' values in an existing row.
);
