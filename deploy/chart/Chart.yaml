apiVersion: v2
name: fencecache
description: A distributed read cache whose answers are at most five seconds stale
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.31.0-0"
