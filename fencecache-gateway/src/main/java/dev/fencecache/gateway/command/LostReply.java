package dev.fencecache.gateway.command;

import dev.fencecache.core.data.RequestId;
import java.util.List;

/**
 * A commit without a caller's request id, whose connection ended before its reply was confirmed.
 *
 * @param versions the version of each write, or empty if the outcome is unknown
 */
public record LostReply(
    long fingerprint, ResendPolicy policy, RequestId requestId, List<Long> versions) {}
