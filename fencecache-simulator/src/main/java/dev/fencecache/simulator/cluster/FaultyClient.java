package dev.fencecache.simulator.cluster;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A defective client that repeats other clients' fills to any cache node: late, under another key,
 * or with an altered {@code validThrough}. It has no signing secret.
 */
public final class FaultyClient implements UnreliableLinks.Interceptor {
  static final String ID = "faulty-1";
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final SimulatedProcess process;
  private final List<Member> cacheNodes;
  private final Map<Member, PeerLink> links = new HashMap<>();
  private @Nullable Key previousKey;

  public FaultyClient(SimulatedCluster cluster) {
    this.process = cluster.getNetwork().startProcess(ID);
    this.cacheNodes = cluster.getMembership().getMembers(Role.CACHE);
  }

  @Override
  public boolean interceptMessage(String senderId, String receiverId, Message message) {
    if (message instanceof CacheMessage.Fill fill && !senderId.equals(ID)) {
      process.schedule(process.getRandom().nextLong(MAX_DELAY_NANOS), () -> repeatFill(fill));
    }
    return true;
  }

  private void repeatFill(CacheMessage.Fill fill) {
    RandomGenerator random = process.getRandom();
    Answer answer = fill.answer().answer();
    long validThrough = answer.validThrough() + (random.nextInt(3) == 0 ? 1000 : 0);
    Key key = (previousKey != null && random.nextInt(3) == 0) ? previousKey : fill.key();
    previousKey = fill.key();
    var signed = new SignedAnswer(answer.extendThrough(validThrough), fill.answer().signature());
    links
        .computeIfAbsent(
            cacheNodes.get(random.nextInt(cacheNodes.size())),
            member -> new PeerLink(process, member, (_, _) -> {}))
        .send(new CacheMessage.Fill(key, fill.leaseId(), signed));
  }
}
