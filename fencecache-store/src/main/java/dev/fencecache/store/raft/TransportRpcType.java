package dev.fencecache.store.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Plugs {@link TransportRpc} into Ratis, which instantiates this class by its name. */
public final class TransportRpcType implements RpcType {
  private static final String PARAMETER_NAME = "fencecache.rpc";

  static Parameters createParameters(TransportRpc rpc) {
    var parameters = new Parameters();
    parameters.put(PARAMETER_NAME, rpc, TransportRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return TransportRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(PARAMETER_NAME, TransportRpc.class);
  }
}
