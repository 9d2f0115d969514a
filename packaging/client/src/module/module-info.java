/** The client for applications. The engine, the wire protocol and the copy of Netty are private. */
module dev.fencecache.client {
  exports dev.fencecache.client;
  exports dev.fencecache.client.exception;
  exports dev.fencecache.client.micrometer;
  exports dev.fencecache.client.opentelemetry;
  // For ErrorCode.
  exports dev.fencecache.core.data;
  // For TransportSettings and TlsContexts.
  exports dev.fencecache.transport;

  requires com.dynatrace.hash4j;
  requires java.logging;
  requires java.management;
  requires java.naming;
  requires jdk.management;
  requires jdk.unsupported;
  requires org.slf4j;
  requires static io.opentelemetry.api;
  requires static jdk.jfr;
  requires static micrometer.core;
}
