package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.CachedView.Reference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Verifies that each reference names a view with the same key types, and that none is cyclic. */
final class ReferenceCheck {
  private final Map<String, CachedView> viewsByName;
  private final Set<String> checkedNames = new HashSet<>();
  private final List<String> path = new ArrayList<>();

  private ReferenceCheck(List<Definition> definitions) {
    viewsByName = mapViews(definitions);
  }

  /** Throws {@link IllegalArgumentException} for the first invalid reference. */
  static void checkReferences(List<Definition> definitions) {
    var check = new ReferenceCheck(definitions);
    check.viewsByName.values().forEach(check::checkView);
  }

  static Map<String, CachedView> mapViews(List<Definition> definitions) {
    var viewsByName = new TreeMap<String, CachedView>();
    for (Definition definition : definitions) {
      if (definition instanceof CachedView view) {
        viewsByName.put(view.name(), view);
      }
    }
    return viewsByName;
  }

  private void checkView(CachedView view) {
    if (path.contains(view.name())) {
      throw new IllegalArgumentException(
          "the references %s -> %s form a cycle; refer to a view that lacks the reference back, or use \"ancestors\""
              .formatted(
                  String.join(" -> ", path.subList(path.indexOf(view.name()), path.size())),
                  view.name()));
    }
    if (checkedNames.add(view.name())) {
      path.add(view.name());
      view.listAllReferences().forEach(reference -> checkView(findTarget(view, reference)));
      path.removeLast();
    }
  }

  private CachedView findTarget(CachedView view, Reference reference) {
    String subject = "%s: reference=%s".formatted(view.describeName(), reference.name());
    CachedView target = viewsByName.get(reference.viewName());
    if (target == null) {
      throw new IllegalArgumentException(
          "%s needs view=%s, but the views would be %s"
              .formatted(subject, reference.viewName(), viewsByName.keySet()));
    }
    Paging paging = target.findPaging();
    String page = reference.page();
    if (paging == null ? page != null : page == null || !paging.acceptsPart(page)) {
      throw new IllegalArgumentException(
          paging == null
              ? "%s has page=%s, but %s has no pages"
                  .formatted(subject, page, target.describeName())
              : "%s needs \"page\": \"count\" or a number from 1 to max_pages=%d of %s"
                  .formatted(subject, paging.maxPageCount(), target.describeName()));
    } else if (!target.key().types().equals(reference.key().types())) {
      throw new IllegalArgumentException(
          "%s has on=%s of the form %s, but the key %s of %s has the form %s"
              .formatted(
                  subject,
                  reference.key().names(),
                  reference.key().describeForm(),
                  target.key().names(),
                  target.describeName(),
                  target.key().describeForm()));
    }
    return target;
  }
}
