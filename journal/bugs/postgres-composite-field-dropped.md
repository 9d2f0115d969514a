# A commit dropped an unknown field of a composite value

- **Found by:** a review of the commit path.
- **Symptom:** `{"size":{"widht":7}}` was acknowledged, and stored a NULL width.
- **Cause:** `json_to_record` ignores unknown fields, and only the top level was checked.
- **Fix:** `format_literal` checks composite values at any depth of arrays and domains.
- **Test:** `CommitValueIT.rejectsUnknownFieldOfCompositeValue`.
- **Cost:** a PL/pgSQL call per field, not measured.
