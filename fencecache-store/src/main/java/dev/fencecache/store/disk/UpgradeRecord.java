package dev.fencecache.store.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a member knows about the leaders of an earlier release, and would lose in a restart.
 *
 * <pre>record = voteCount:int32 (term:int64 memberId)* (memberId rowDigest:int64)*</pre>
 *
 * @param votesByTerm the votes that the member's starts found; Ratis keeps only the last one
 * @param rowDigestsByLeader the row digest of each leader whose rows differed from the member's
 */
public record UpgradeRecord(Map<Long, String> votesByTerm, Map<String, Long> rowDigestsByLeader) {
  public static final UpgradeRecord EMPTY = new UpgradeRecord(Map.of(), Map.of());

  public static UpgradeRecord decode(byte[] bytes) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(bytes));
    var votes = new HashMap<Long, String>();
    for (int count = input.readInt(); count > 0; count--) {
      votes.put(input.readLong(), input.readUTF());
    }
    var digests = new HashMap<String, Long>();
    while (input.available() > 0) {
      digests.put(input.readUTF(), input.readLong());
    }
    return new UpgradeRecord(votes, digests);
  }

  public byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    output.writeInt(votesByTerm.size());
    for (Map.Entry<Long, String> vote : votesByTerm.entrySet()) {
      output.writeLong(vote.getKey());
      output.writeUTF(vote.getValue());
    }
    for (Map.Entry<String, Long> digest : rowDigestsByLeader.entrySet()) {
      output.writeUTF(digest.getKey());
      output.writeLong(digest.getValue());
    }
    return bytes.toByteArray();
  }

  /** Returns whether the member's rows have differed from those of such a leader. */
  public boolean hasDiverged() {
    return !rowDigestsByLeader.isEmpty();
  }

  UpgradeRecord withVotes(Map<Long, String> addedVotes) {
    var votes = new TreeMap<>(votesByTerm);
    votes.putAll(addedVotes);
    return new UpgradeRecord(votes, rowDigestsByLeader);
  }

  UpgradeRecord withRowDigest(String leaderId, long rowDigest) {
    var digests = new TreeMap<>(rowDigestsByLeader);
    digests.put(leaderId, rowDigest);
    return new UpgradeRecord(votesByTerm, digests);
  }
}
