CREATE TYPE status AS ENUM ('live', 'dr"aft');
CREATE DOMAIN price AS numeric(10, 2);
CREATE TABLE product (
  id bigint PRIMARY KEY, "a ""title" text NOT NULL, status status NOT NULL, price price NOT NULL,
  tags text[], attributes jsonb, stock numeric, is_new boolean NOT NULL, added_at timestamptz NOT NULL);
CREATE TABLE review (id int PRIMARY KEY, product_id bigint NOT NULL, score int NOT NULL);
CREATE INDEX ON review (product_id);
CREATE TABLE placement (category_id int, product_id bigint, PRIMARY KEY (category_id, product_id));
CREATE INDEX ON placement (product_id);
INSERT INTO product VALUES (9007199254740993, 'Lamp', 'live', 9.5, '{a,NULL}', '{"a": 1}', NULL, true, '2026-03-01Z');
INSERT INTO review VALUES (1, 9007199254740993, 4), (2, 9007199254740993, 5);
INSERT INTO placement VALUES (7, 9007199254740993);
