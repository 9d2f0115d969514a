package dev.fencecache.simulator;

import dev.fencecache.server.origin.OriginSettings;
import dev.fencecache.simulator.cluster.ClusterPlan;

/** The primary has no capacity for fences, so reads wait for the stream. */
class StreamWaitWithoutFencesTest extends StreamWaitTest {
  @Override
  ClusterPlan createPlan() {
    return super.createPlan().withOrigin(OriginSettings.DEFAULTS.withFenceReadsPerSecond(0));
  }

  @Override
  boolean servesFences() {
    return false;
  }
}
