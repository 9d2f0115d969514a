// Carries a user's session from one request to the next. The Python package and the Spring starter use the same cookies.
//
//   PREFIX_commit   a random id, replaced by each request whose writes or reads no token covers
//   PREFIX_writing  present for a short time after such a request, which may still be running
//   PREFIX_session  ID.TOKEN, where TOKEN has observed the commits behind that ID
//   PREFIX_HASH     a marker: the hash of a recent token that no later one is known to cover
//
// A slow response can replace a token with an older one. The two ids then differ, or the lost token's marker remains,
// and the next read probes the primary.
import { createHash, randomUUID } from "node:crypto";
import type { IncomingMessage } from "node:http";
import type { TLSSocket } from "node:tls";
import { serialize } from "cookie";
import type { Session } from "./session.js";

export const COOKIE_MODES = ["all-readers", "writers-only"] as const;

export interface OwnEditsOptions {
  /** It must differ between clusters that serve one host name. */
  cookiePrefix?: string;
  cookieDomain?: string;
  /**
   * With `writers-only`, a visitor gets no cookie before their first write. A CDN can then store their pages, but they
   * can see an older version after a newer one. The default is `all-readers`.
   */
  cookieMode?: (typeof COOKIE_MODES)[number];
}

const COOKIE_SYNTAX = /^([^=]+)="?([\w.-]{1,1024})"?$/;
const NO_OBSERVED_ID = "none";
/** A write is visible to everybody after 5 s. The rest covers what a response does while it is streamed. */
const WRITING_COOKIE_AGE_S = 30;
/** After this time, the staleness bound alone makes every read reflect a token. */
const MARKER_AGE_S = 6;
const MARKER_LENGTH = 12;
const MARKER_SYNTAX = new RegExp(`^[0-9a-f]{${String(MARKER_LENGTH)}}$`);
const MAX_MARKER_COUNT = 8;
/** Replaces new markers while there are too many. It matches no token and is never deleted. */
const OVERFLOW_MARKER = "0".repeat(MARKER_LENGTH);
const LIMITER_ENTRY_COUNT = 16_384;

function computeHash(text: string): string {
  return createHash("md5").update(text).digest("hex").slice(0, MARKER_LENGTH);
}

/**
 * Limits the markers of one user's concurrent requests, none of which shows the others' markers. Confusing two users
 * only costs them probes.
 */
export class MarkerLimiter {
  readonly #usages = new Map<number, { requestHash: number; startMs: number; markerCount: number }>();

  tryAcquire({ headers, socket }: IncomingMessage): boolean {
    const identity = [headers.cookie, headers["user-agent"], headers["x-forwarded-for"], socket.remoteAddress];
    const requestHash = parseInt(computeHash(identity.join("\n")), 16);
    const nowMs = performance.now();
    let usage = this.#usages.get(requestHash % LIMITER_ENTRY_COUNT);
    if (usage?.requestHash !== requestHash || nowMs - usage.startMs >= MARKER_AGE_S * 1000) {
      usage = { requestHash, startMs: nowMs, markerCount: 0 };
      this.#usages.set(requestHash % LIMITER_ENTRY_COUNT, usage);
    }
    return ++usage.markerCount <= MAX_MARKER_COUNT;
  }
}

/** The cookies of one request, and the `Set-Cookie` headers of its response. */
export class SessionCookies {
  readonly token: string | undefined;
  readonly needsProbe: boolean;
  /** Whether the user gets cookies without a write. */
  readonly tracksReads: boolean;
  readonly #prefix: string;
  readonly #commitId: string;
  readonly #sessionValues: string[];
  readonly #markers: string[];
  readonly #hasLostToken: boolean;

  constructor(
    private readonly request: IncomingMessage,
    private readonly options: OwnEditsOptions,
    private readonly limiter: MarkerLimiter,
  ) {
    this.#prefix = `${options.cookiePrefix ?? "fencecache"}_`;
    // After a change of domain, a name has one value per domain, of which the package `cookie` keeps only one.
    const cookies = new Map<string, string[]>();
    for (const pair of (request.headers.cookie ?? "").split(";")) {
      const match = COOKIE_SYNTAX.exec(pair.trim());
      if (match?.[1].startsWith(this.#prefix)) {
        const nameSuffix = match[1].slice(this.#prefix.length);
        cookies.set(nameSuffix, [...(cookies.get(nameSuffix) ?? []), match[2]]);
      }
    }
    this.#commitId = cookies.get("commit")?.join("-") ?? "";
    this.#sessionValues = cookies.get("session") ?? [];
    const idParts = (this.#sessionValues.length === 1 ? this.#sessionValues[0] : "").split(".");
    const token = idParts.pop() ?? "";
    this.#markers = [...cookies.keys()].filter((nameSuffix) => MARKER_SYNTAX.test(nameSuffix));
    this.#hasLostToken = this.#sessionValues.length > 1 || this.#markers.some((marker) => marker !== computeHash(token));
    this.token = token || undefined;
    this.needsProbe = this.#hasLostToken || cookies.has("writing") || idParts.join(".") !== this.#commitId;
    this.tracksReads = cookies.size > 0 || options.cookieMode !== "writers-only";
  }

  /** Returns the headers that make the user's next requests probe. */
  formatCommitHeaders(): string[] {
    return [this.#formatHeader("commit", randomUUID()), this.#formatHeader("writing", "1", WRITING_COOKIE_AGE_S)];
  }

  /** Returns the headers that store the token of `session`, if that has changed. */
  formatSessionHeaders(session: Session): string[] {
    const hasObserved = !session.hasUnobservedCommits;
    const token = session.latestToken ?? "";
    const value = `${hasObserved ? this.#commitId : NO_OBSERVED_ID}.${token}`;
    if (!(token || this.token) || (this.#sessionValues.includes(value) && !this.#hasLostToken)) {
      return [];
    }
    const mayAddMarker = this.#markers.length <= MAX_MARKER_COUNT && this.limiter.tryAcquire(this.request);
    const newMarker = mayAddMarker ? computeHash(token) : OVERFLOW_MARKER;
    const hasHostCookie = this.options.cookieDomain !== undefined && this.#sessionValues.length > 1;
    return [
      ...(hasHostCookie ? [serialize(`${this.#prefix}session`, "", { maxAge: 0, path: "/" })] : []),
      this.#formatHeader("session", value),
      this.#formatHeader(newMarker, "1", MARKER_AGE_S),
      ...this.#markers
        .filter((marker) => hasObserved && marker !== newMarker && marker !== OVERFLOW_MARKER)
        // The limit bounds the size of the headers. The other markers expire.
        .slice(0, MAX_MARKER_COUNT)
        .map((marker) => this.#formatHeader(marker, "", 0)),
    ];
  }

  #formatHeader(nameSuffix: string, value: string, maxAge?: number): string {
    const secure = (this.request as { secure?: boolean }).secure ?? (this.request.socket as TLSSocket).encrypted;
    const options = { domain: this.options.cookieDomain, httpOnly: true, maxAge, path: "/", secure };
    return serialize(this.#prefix + nameSuffix, value, { ...options, sameSite: "lax" });
  }
}
