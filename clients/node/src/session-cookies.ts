// Carries a user's session from one request to the next. The Python package and the Spring starter use the same cookies.
//
//   PREFIX_commit   a random id, replaced by each request whose writes or reads no token covers
//   PREFIX_writing  present for a short time after such a request, which may still be running
//   PREFIX_session  ID.TOKEN, where TOKEN has observed the commits behind that ID
//   PREFIX_HASH     a marker: the hash of a recent token that no later one is known to cover
//
// A slow response can replace a token with an older one. The two ids then differ, or the lost token's marker remains,
// and the next read probes the primary.
import { randomUUID } from "node:crypto";
import type { IncomingMessage } from "node:http";
import type { TLSSocket } from "node:tls";
import { serialize } from "cookie";
import {
  computeHash,
  describeSender,
  MARKER_AGE_S,
  MARKER_LENGTH,
  MAX_MARKER_COUNT,
  type RecentRequests,
} from "./recent-requests.js";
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
/** Starts the commit id of a request that has not written. */
const READ_ID_PREFIX = "read-";
/** A write is visible to everybody after 5 s. The rest covers what a response does while it is streamed. */
const WRITING_COOKIE_AGE_S = 30;
const MARKER_SYNTAX = new RegExp(`^[0-9a-f]{${String(MARKER_LENGTH)}}$`);
/** Replaces new markers while there are too many. It matches no token and is never deleted. */
const OVERFLOW_MARKER = "0".repeat(MARKER_LENGTH);

/** The cookies of one request, and the `Set-Cookie` headers of its response. */
export class SessionCookies {
  readonly token: string | undefined;
  readonly needsProbe: boolean;
  readonly hasUnobservedWrite: boolean;
  /** Whether the user gets cookies without a write. */
  readonly tracksReads: boolean;
  readonly #sender: string;
  readonly #prefix: string;
  readonly #commitId: string;
  readonly #sessionValues: string[];
  readonly #markers: string[];
  readonly #hasLostToken: boolean;

  constructor(
    private readonly request: IncomingMessage,
    private readonly options: OwnEditsOptions,
    private readonly recentRequests: RecentRequests,
  ) {
    this.#sender = describeSender(request);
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
    const hasUnobservedId = idParts.join(".") !== this.#commitId;
    this.needsProbe = this.#hasLostToken || cookies.has("writing") || hasUnobservedId;
    this.hasUnobservedWrite = hasUnobservedId && this.#commitId !== "" && !this.#commitId.startsWith(READ_ID_PREFIX);
    this.tracksReads = cookies.size > 0 || options.cookieMode !== "writers-only";
  }

  /** Returns the headers that make the user's next requests probe. */
  formatCommitHeaders(hasWritten: boolean): string[] {
    const commitId = (hasWritten ? "" : READ_ID_PREFIX) + randomUUID();
    return [this.#formatHeader("commit", commitId), this.#formatHeader("writing", "1", WRITING_COOKIE_AGE_S)];
  }

  /** Lets a later response discard the token, in case this one has sent its headers. */
  recordHistoryChange(): void {
    if (this.token !== undefined) {
      this.recentRequests.recordFailedToken(this.#sender, this.token);
    }
  }

  /** Returns the headers that store the token of `session`, if that has changed. */
  formatSessionHeaders(session: Session, isUsed: boolean): string[] {
    const token = session.latestToken ?? "";
    if (token === this.token && this.recentRequests.hasFailedToken(this.#sender, token)) {
      return this.#formatTokenHeaders("", false);
    }
    return isUsed ? this.#formatTokenHeaders(token, !session.hasUnobservedCommits) : [];
  }

  #formatTokenHeaders(token: string, hasObserved: boolean): string[] {
    const value = `${hasObserved ? this.#commitId : NO_OBSERVED_ID}.${token}`;
    if (!(token || this.token) || (this.#sessionValues.includes(value) && !this.#hasLostToken)) {
      return [];
    }
    const mayAddMarker =
      this.#markers.length <= MAX_MARKER_COUNT &&
      this.recentRequests.tryAddMarker(this.#sender, this.request.headers.cookie ?? "");
    const newMarker = mayAddMarker ? computeHash(token) : OVERFLOW_MARKER;
    return [
      // Deletes the host's token, which would stay beside the domain's.
      ...(this.options.cookieDomain ? [serialize(`${this.#prefix}session`, "", { maxAge: 0, path: "/" })] : []),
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
