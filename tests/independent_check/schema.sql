CREATE TABLE product (id int PRIMARY KEY, body text);
CREATE TABLE stock (id int PRIMARY KEY, body text);

-- A user's deferred trigger copies the products of these shelves to mirror.
CREATE TABLE shelves (id int PRIMARY KEY);
INSERT INTO shelves VALUES (0), (2), (3), (4), (5);
CREATE TABLE mirror (id int PRIMARY KEY, body text, shelf_id int);
CREATE INDEX ON mirror (shelf_id, id);

CREATE FUNCTION mirror_product() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'DELETE' THEN
    DELETE FROM public.mirror WHERE id = OLD.id;
  ELSIF NEW.id / 6 IN (0, 2, 3, 4, 5) THEN
    INSERT INTO public.mirror VALUES (NEW.id, NEW.body, NEW.id / 6)
    ON CONFLICT (id) DO UPDATE SET body = excluded.body;
  END IF;
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER mirror_product AFTER INSERT OR UPDATE OR DELETE ON product
INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION mirror_product();

-- A user's triggers change what is written to document.
CREATE TABLE document (id int PRIMARY KEY, body bytea NOT NULL);

CREATE FUNCTION replace_body() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE public.document SET body = TG_ARGV[0]::bytea WHERE id = coalesce(NEW.id, OLD.id);
  RETURN NULL;
END $$;
CREATE TRIGGER delete_softly BEFORE DELETE ON document
FOR EACH ROW EXECUTE FUNCTION replace_body('deleted');
CREATE CONSTRAINT TRIGGER publish_draft AFTER INSERT OR UPDATE ON document
INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.body = 'draft') EXECUTE FUNCTION replace_body('published');
