package dev.fencecache.core.cluster;

/** A node's stable id, its role, and the address at which it speaks the cluster protocol. */
public record Member(String id, Role role, String host, int port) {}
