# The fencecache.json of `fencecache init`; pass it with --set-file. Each member's host is
# NAME.NAMESPACE.svc, and its Secret NAME has the files of hosts/HOST/secrets.
config: ""

image: fencecache:0.1.0
imagePullSecrets: []

# The node label whose values are the members' zones.
zoneLabel: topology.kubernetes.io/zone

# By role. A cache node needs its cache_memory and 768Mi, and the built-in store its store_heap.
resources:
  primary_group: {requests: {cpu: "2", memory: 2Gi}}
  replica: {requests: {cpu: "1", memory: 1Gi}}
  relay: {requests: {cpu: 500m, memory: 1Gi}}
  cache: {requests: {cpu: "1", memory: 1Gi}}
  gateway: {requests: {cpu: "1", memory: 1536Mi}}

# The volume of each member of the built-in store.
storage:
  size: 20Gi
  className: null

# Gateways that are no members, and can therefore be scaled. Their callers pass tokens.
gateway:
  enabled: false
  # A Secret with the keys credential, monitoring.credential and ca.pem.
  secret: fencecache-client
  # A Secret of type kubernetes.io/tls for the gateways' ports, with the key in PKCS #8.
  tlsSecret: ""
  # Allows callers' credentials to cross the pod network without TLS.
  plaintext: false
  extraArgs: []
  # For each zone.
  autoscaling:
    minReplicas: 1
    maxReplicas: 10
    cpuUtilization: 60
