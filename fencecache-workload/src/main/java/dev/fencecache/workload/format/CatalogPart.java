package dev.fencecache.workload.format;

/** What a stream of a catalog reads or writes. docs/workload-format.md defines each. */
public enum CatalogPart {
  PAGE,
  VARIANT,
  IMAGE,
  SLUG,
  LISTING,
  DEPARTMENT,
  LABEL,
  SELLER,
  CATEGORY
}
