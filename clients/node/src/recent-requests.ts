import { createHash } from "node:crypto";
import type { IncomingMessage } from "node:http";

/** After this time, the staleness bound alone makes every read reflect a token. */
export const MARKER_AGE_S = 6;
export const MARKER_LENGTH = 12;
export const MAX_MARKER_COUNT = 8;
const ENTRY_COUNT = 16_384;

export function computeHash(text: string): string {
  return createHash("md5").update(text).digest("hex").slice(0, MARKER_LENGTH);
}

export function describeSender({ headers, socket }: IncomingMessage): string {
  return [headers["user-agent"], headers["x-forwarded-for"], socket.remoteAddress].join("\n");
}

/**
 * What a process remembers of its users' requests, because their cookies cannot show it. It has two tables of fixed
 * size, in which a new entry can replace any other.
 */
export class RecentRequests {
  readonly #markerUsages = new Map<number, { requestHash: number; startMs: number; markerCount: number }>();
  readonly #failedTokens = new Map<number, number>();

  /** Limits the markers of one user's concurrent requests. Confusing two users only costs them probes. */
  tryAddMarker(sender: string, cookieHeader: string): boolean {
    const requestHash = hashRequest(sender, cookieHeader);
    const nowMs = performance.now();
    let usage = this.#markerUsages.get(requestHash % ENTRY_COUNT);
    if (usage?.requestHash !== requestHash || nowMs - usage.startMs >= MARKER_AGE_S * 1000) {
      usage = { requestHash, startMs: nowMs, markerCount: 0 };
      this.#markerUsages.set(requestHash % ENTRY_COUNT, usage);
    }
    return ++usage.markerCount <= MAX_MARKER_COUNT;
  }

  recordFailedToken(sender: string, token: string): void {
    const tokenHash = hashRequest(sender, token);
    this.#failedTokens.set(tokenHash % ENTRY_COUNT, tokenHash);
  }

  /** Returns whether this user has been told that `token` covers lost commits. */
  hasFailedToken(sender: string, token: string): boolean {
    if (this.#failedTokens.size === 0) {
      return false;
    }
    const tokenHash = hashRequest(sender, token);
    return this.#failedTokens.get(tokenHash % ENTRY_COUNT) === tokenHash;
  }
}

function hashRequest(sender: string, text: string): number {
  return parseInt(computeHash(`${sender}\n${text}`), 16);
}
