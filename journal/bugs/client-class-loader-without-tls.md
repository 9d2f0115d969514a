# A closed client kept its class loader without TLS

Three of three loaders stayed reachable after `close()`, on Java 17 and 25, while `ClassLoaderIT` passed. A dump of the
building thread's thread-locals showed Netty's `InternalThreadLocalMap` with only a UTF-8 encoder, which the static
initializer of `ByteBufUtil` creates. The test used only TLS, whose context is built on a thread of the client
and initializes that class there first.

Removing the thread-local in `close()` would miss a client that another thread closes. Constructing only the runtime on
a new thread was a wrong guess: `-Xlog:class+init` showed that the engine initializes the class, when it encodes
the seeds with `MembershipCodec`. The whole client is now constructed on a new thread.

The test failed in both cases without TLS before that. It builds, uses and closes on three threads that live on.
