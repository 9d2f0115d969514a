package dev.fencecache.store.group;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.store.state.LogEntry;
import java.util.function.Supplier;

/** The log of a one-member group with no disk. Each instance starts a new history. */
public final class InMemoryCommitLog implements CommitLog {
  private final NodeContext context;
  private final GroupMember member;

  private InMemoryCommitLog(NodeContext context, StoreSettings settings) {
    this.context = context;
    this.member = new GroupMember(context, settings, this);
  }

  /** Returns a member that is the primary of a new history. */
  public static GroupMember startMember(NodeContext context, StoreSettings settings) {
    GroupMember member = new InMemoryCommitLog(context, settings).member;
    member.startWithoutLog();
    return member;
  }

  @Override
  public void appendEntry(Supplier<LogEntry> encoder, Runnable failureHandler) {
    context.execute(() -> member.applyEntry(encoder.get()));
  }
}
