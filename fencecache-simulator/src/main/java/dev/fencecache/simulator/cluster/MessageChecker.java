package dev.fencecache.simulator.cluster;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.simulator.check.AnswerChecker;
import dev.fencecache.simulator.check.RangeChecker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks every answer and range that a node sends. A false proof then fails the run at once, even
 * where it would take a further fault to turn it into a stale read.
 */
final class MessageChecker implements UnreliableLinks.Interceptor {
  private final AnswerChecker answers;
  private final RangeChecker ranges;
  private final Map<CallId, SlotSet> subscribedSlots = new HashMap<>();
  private final Map<CallId, Optional<List<Key>>> requestedKeys = new HashMap<>();

  private record CallId(String callerId, String calleeId, long callId) {}

  MessageChecker(AnswerChecker answers) {
    this.answers = answers;
    this.ranges = new RangeChecker(answers);
  }

  @Override
  public boolean interceptMessage(String senderId, String receiverId, Message message) {
    switch (message) {
      case CacheMessage.Get get ->
          recordRequest(new CallId(senderId, receiverId, get.callId()), List.of(get.key()));
      case CacheMessage.ForwardedGet request ->
          interceptMessage(senderId, receiverId, request.get());
      case CacheMessage.SignedGet request -> interceptMessage(senderId, receiverId, request.get());
      case CacheMessage.SignedHit hit ->
          checkReply(new CallId(receiverId, senderId, hit.callId()), 0, hit.answer().answer());
      case OriginMessage.ReadRequest read ->
          recordRequest(new CallId(senderId, receiverId, read.callId()), read.keys());
      case OriginMessage.FenceRequest request ->
          recordRequest(new CallId(senderId, receiverId, request.callId()), request.keys());
      case OriginMessage.FenceReply reply ->
          requestedKeys
              .getOrDefault(new CallId(receiverId, senderId, reply.callId()), Optional.empty())
              .ifPresent(keys -> ranges.checkFences(senderId, keys, reply.fences()));
      case CacheMessage.Hit hit ->
          checkReply(new CallId(receiverId, senderId, hit.callId()), 0, hit.answer());
      case OriginMessage.ReadReply reply -> {
        for (int index = 0; index < reply.answers().size(); index++) {
          SignedAnswer signed = reply.answers().get(index);
          if (signed != null) {
            checkReply(new CallId(receiverId, senderId, reply.callId()), index, signed.answer());
          }
        }
      }
      case CacheMessage.Fill fill when !senderId.equals(FaultyClient.ID) ->
          answers.checkAnswer(senderId, fill.key(), fill.answer().answer());
      case CacheMessage.Replace replace ->
          answers.checkAnswer(senderId, replace.delete().record().key(), replace.answer().answer());
      case CacheMessage.SlotEntries page ->
          page.entries()
              .forEach(entry -> answers.checkAnswer(senderId, entry.key(), entry.answer()));
      case CacheMessage.Deltas batch ->
          batch
              .entries()
              .forEach(entry -> answers.checkDelta(senderId, entry.key(), entry.delta()));
      case StreamMessage.Subscribe request ->
          recordSubscription(new CallId(senderId, receiverId, request.callId()), request.slots());
      case StreamMessage.StreamBatch reply -> {
        SlotSet slots = subscribedSlots.get(new CallId(receiverId, senderId, reply.callId()));
        if (slots != null && slots.size() > 0) {
          ranges.checkBatch(senderId, slots, reply.batch());
        }
      }
      case FeedMessage.Frame frame -> {
        for (FeedMessage.Segment segment : frame.segments()) {
          ranges.checkSegment(senderId, frame.historyId(), segment);
          checkEntries(senderId, segment.entries());
        }
      }
      case FeedMessage.HotEntries page -> checkEntries(senderId, page.entries());
      default -> {}
    }
    return true;
  }

  private void checkEntries(String senderId, List<FeedMessage.HotEntry> entries) {
    for (FeedMessage.HotEntry entry : entries) {
      switch (entry.answer()) {
        case Answer answer -> answers.checkAnswer(senderId, entry.key(), answer);
        case AnswerDelta delta -> answers.checkDelta(senderId, entry.key(), delta);
      }
    }
  }

  private void recordRequest(CallId id, List<Key> keys) {
    // A restarted caller can repeat an id, after which replies cannot be attributed to a key.
    requestedKeys.merge(id, Optional.of(keys), (_, _) -> Optional.empty());
  }

  private void recordSubscription(CallId id, SlotSet slots) {
    // A batch for a repeated id can belong to either subscription.
    subscribedSlots.merge(
        id,
        slots,
        (first, second) -> SlotSet.select(slot -> first.contains(slot) && second.contains(slot)));
  }

  private void checkReply(CallId id, int index, Answer answer) {
    requestedKeys
        .getOrDefault(id, Optional.empty())
        .ifPresent(keys -> answers.checkAnswer(id.calleeId(), keys.get(index), answer));
  }
}
