"""Measures fencecache on PostgreSQL against plain PostgreSQL in the same run."""
