-- A department's products are ordered by tier, which is the number of their page, and then by rank.
CREATE TABLE product_department (
  product_id integer REFERENCES product,
  department_id integer,
  tier integer NOT NULL,
  published_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (product_id, department_id)
);
CREATE INDEX ON product_department (department_id, tier);
