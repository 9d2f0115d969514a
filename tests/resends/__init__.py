"""Records edits that real client libraries send through a faulty proxy, and checks the record."""
