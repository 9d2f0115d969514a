-- Each revision column holds the number of the last write to the columns before it.
CREATE SEQUENCE revision;

CREATE TABLE seller (id integer PRIMARY KEY, name text NOT NULL, revision bigint NOT NULL DEFAULT 0);
CREATE TABLE category (LIKE seller INCLUDING ALL);
CREATE TABLE price_label (LIKE seller INCLUDING ALL);

CREATE TABLE product (
  id integer PRIMARY KEY,
  seller_id integer NOT NULL REFERENCES seller,
  description text NOT NULL,
  revision bigint NOT NULL DEFAULT 0,
  category_id integer NOT NULL REFERENCES category,
  rank integer NOT NULL,
  placement text NOT NULL,
  placement_revision bigint NOT NULL DEFAULT 0,
  slug text NOT NULL UNIQUE,
  slug_note text NOT NULL,
  slug_revision bigint NOT NULL DEFAULT 0
);
CREATE INDEX ON product (category_id, rank DESC, id);

CREATE TABLE variant (
  product_id integer REFERENCES product,
  position integer,
  sku text,
  price_cents integer NOT NULL,
  label_id integer REFERENCES price_label,
  revision bigint NOT NULL DEFAULT 0,
  PRIMARY KEY (product_id, position)
);

CREATE TABLE image (
  product_id integer REFERENCES product,
  position integer,
  url text NOT NULL,
  revision bigint NOT NULL DEFAULT 0,
  PRIMARY KEY (product_id, position)
);
