package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The order in which cache nodes serve the feed to clients. The nodes of a zone form a tree in the
 * order of the member list. Its root is a collector, which subscribes to every cache node, so a
 * segment enters each zone once. Without zones, two roots can replace each other. Clients fill the
 * tree from the top, and a node without subscribers takes no part. Immutable.
 */
public final class FeedTree {

  private static final int CHILD_COUNT = 3;

  private final Map<String, List<Member>> nodesByZone = new LinkedHashMap<>();
  private final int rootsPerZone;

  public FeedTree(List<Member> cacheNodes) {
    for (Member node : cacheNodes) {
      nodesByZone.computeIfAbsent(node.location().zone(), zone -> new ArrayList<>()).add(node);
    }
    rootsPerZone = nodesByZone.size() > 1 ? 1 : 2;
  }

  /** Returns the number of links between {@code node} and its root. */
  public int computeDepth(Member node) {
    Member parent = findParent(node);
    return parent == null ? 0 : 1 + computeDepth(parent);
  }

  /**
   * Returns the parent of {@code node}, its zone's root and then the other roots. No such links
   * form a cycle.
   */
  public List<Member> listSources(Member node) {
    Member parent = findParent(node);
    if (parent == null) {
      return List.of();
    }
    var sources = new LinkedHashSet<Member>();
    sources.add(parent);
    sources.add(nodesByZone.getOrDefault(node.location().zone(), List.of(parent)).get(0));
    for (List<Member> nodes : nodesByZone.values()) {
      sources.addAll(nodes.subList(0, Math.min(rootsPerZone, nodes.size())));
    }
    return List.copyOf(sources);
  }

  private @Nullable Member findParent(Member node) {
    List<Member> nodes = nodesByZone.getOrDefault(node.location().zone(), List.of());
    int index = nodes.indexOf(node);
    return index < rootsPerZone ? null : nodes.get((index - rootsPerZone) / CHILD_COUNT);
  }
}
