package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.codec.WireReader;
import dev.fencecache.core.codec.WireWriter;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.shared.GatewayMessage.FloorAcknowledgement;
import dev.fencecache.gateway.shared.GatewayMessage.FloorUpdate;
import dev.fencecache.gateway.shared.GatewayMessage.KeyFloor;
import dev.fencecache.gateway.shared.GatewayMessage.LeaseGrant;
import dev.fencecache.gateway.shared.GatewayMessage.LeaseRequest;
import dev.fencecache.gateway.shared.GatewayMessage.SettlementReply;
import dev.fencecache.gateway.shared.GatewayMessage.SettlementRequest;
import java.util.List;

/** The encodings of {@link GatewayMessage}, with type ids 112 to 115, 126 and 127. */
public final class GatewayMessageCodec {
  private GatewayMessageCodec() {}

  public static void registerTypes(MessageCodec codec) {
    codec.registerType(
        112,
        LeaseRequest.class,
        (out, request) ->
            out.writeVarLong(request.callId())
                .writeObject(request.holder(), GatewayMessageCodec::writeGateway)
                .writeLong(request.historyId())
                .writeVarLong(request.rosterVersion())
                .writeString(request.publisherId()),
        in ->
            new LeaseRequest(
                in.readVarLong(),
                readGateway(in),
                in.readLong(),
                in.readVarLong(),
                in.readString()));
    codec.registerType(
        113,
        LeaseGrant.class,
        (out, grant) -> out.writeVarLong(grant.callId()).writeVarLong(grant.sequence()),
        in -> new LeaseGrant(in.readVarLong(), in.readVarLong()));
    codec.registerType(
        114,
        FloorUpdate.class,
        (out, update) ->
            out.writeVarLong(update.sequence())
                .writeVarLong(update.baseFloor())
                .writeList(
                    update.keyFloors(),
                    (item, floor) ->
                        item.writeLong(floor.keyHash()).writeVarLong(floor.position())),
        in -> new FloorUpdate(in.readVarLong(), in.readVarLong(), readKeyFloors(in)));
    codec.registerType(
        115,
        FloorAcknowledgement.class,
        (out, acknowledgement) -> out.writeVarLong(acknowledgement.sequence()),
        in -> new FloorAcknowledgement(in.readVarLong()));
    codec.registerType(
        126,
        SettlementRequest.class,
        (out, request) ->
            out.writeVarLong(request.callId())
                .writeNullable(request.keyHashes(), WireWriter::writeLongs)
                .writeLong(request.position().historyId())
                .writeVarLong(request.position().position()),
        in ->
            new SettlementRequest(
                in.readVarLong(),
                in.readNullable(item -> item.readLongs(GatewayMessage.MAX_KEY_FLOOR_COUNT)),
                new LogPosition(in.readLong(), in.readVarLong())));
    codec.registerType(
        127,
        SettlementReply.class,
        (out, reply) -> out.writeVarLong(reply.callId()),
        in -> new SettlementReply(in.readVarLong()));
  }

  private static List<KeyFloor> readKeyFloors(WireReader in) {
    return in.readList(
        GatewayMessage.MAX_KEY_FLOOR_COUNT,
        item -> new KeyFloor(item.readLong(), item.readVarLong()));
  }

  static void writeGateway(WireWriter out, Member gateway) {
    out.writeString(gateway.id()).writeString(gateway.host()).writeInt(gateway.port());
  }

  static Member readGateway(WireReader in) {
    return new Member(in.readString(), Role.GATEWAY, in.readString(), in.readInt());
  }
}
