package dev.fencecache.client.engine;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;

/** Tells cache nodes of this client's commits. Confined to the event loop. */
final class CacheUpdater {
  private final Router router;

  CacheUpdater(Router router) {
    this.router = router;
  }

  /** Sends a delete to each written key's owner. The stream covers a delete that is lost. */
  void sendInvalidations(Transaction transaction, OriginMessage.CommitReply reply) {
    Receipt receipt = reply.receipt();
    for (int index = 0; index < transaction.writes().size(); index++) {
      Write write = transaction.writes().get(index);
      var delete =
          new CacheMessage.Delete(
              receipt.historyId(),
              receipt.toRecord(index, write),
              reply.invalidationSignatures().get(index));
      for (Peer node : router.getPreferenceList(write.key())) {
        node.sendMessage(delete);
        if (node.isResponsive()) {
          break;
        }
      }
    }
  }
}
