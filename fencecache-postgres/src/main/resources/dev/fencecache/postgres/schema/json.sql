-- The type json stores the escapes of NUL and of lone surrogates, but PostgreSQL's functions fail if one
-- occurs anywhere in a document. A mask makes such an escape that of U+FDD0, followed by its digits.

CREATE OR REPLACE FUNCTION fencecache.mask_escapes(document text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN strpos(document, E'\\u') = 0 THEN document
              ELSE regexp_replace(document, E'\\\\u(0000|FDD0|[dD][89a-fA-F])', E'\\\\uFDD0\\1', 'g') END
$$;

CREATE OR REPLACE FUNCTION fencecache.unmask_escapes(document text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT replace(document, E'\\uFDD0', E'\\u')
$$;

-- Returns the JSON in value. The fields of an object other than parsed_fields are masked.
CREATE OR REPLACE FUNCTION fencecache.parse_value(value bytea, parsed_fields name[]) RETURNS json
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  document CONSTANT text := convert_from(value, 'UTF8');
  masked CONSTANT text := fencecache.mask_escapes(document);
BEGIN
  IF masked = document OR json_typeof(document::json) <> 'object' THEN
    RETURN document::json;
  END IF;
  RETURN (
    SELECT json_object_agg(field_name, CASE WHEN field_name = ANY (parsed_fields)
                                            THEN fencecache.unmask_escapes(field::text)::json ELSE field END)
      FROM json_each(masked::json) fields (masked_name, field),
           LATERAL (SELECT replace(to_json(masked_name)::text, E'\uFDD0', E'\\u')::json #>> '{}') names (field_name));
END $$;

-- Returns a field of value as it was sent, or NULL for a JSON null.
CREATE OR REPLACE FUNCTION fencecache.extract_json(value bytea, field_name text) RETURNS json
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN nullif(fencecache.unmask_escapes((fencecache.parse_value(value, '{}') -> field_name)::text), 'null')::json;
END $$;
