# Build it in the unpacked server archive: docker build -f deploy/Dockerfile -t fencecache:0.1.0 .
FROM eclipse-temurin:25-jdk

COPY fencecache /opt/fencecache/
COPY scripts /opt/fencecache/scripts
COPY lib /opt/fencecache/lib
ENV PATH=/opt/fencecache:$PATH

# The JVM start-up cache of the nodes becomes part of the image.
RUN export FENCECACHE_DATA_DIR=/tmp/cluster \
  && fencecache up --tls --caches 1 --relays 1 --replicas 0 && fencecache down \
  && rm -r /tmp/cluster && chmod -R a+rX /opt/fencecache \
  && install -d -o 10001 -g 10001 /var/lib/fencecache

USER 10001:10001
ENV XDG_CACHE_HOME=/var/lib/fencecache
ENTRYPOINT ["fencecache"]
