-- The checker compares bodies by code point.
ALTER TABLE mirror ALTER body TYPE text COLLATE "C";

CREATE TABLE offer (id int PRIMARY KEY, body text, starts_at timestamptz, ends_at timestamptz);
INSERT INTO offer SELECT generate_series(0, 2);
