import type { IncomingMessage, ServerResponse } from "node:http";
import type { TLSSocket } from "node:tls";
import { parse, serialize } from "cookie";
import onHeaders from "on-headers";
import type { Command, Connection, Reply } from "./connection.js";
import { type FenceCacheError, HistoryChangedError, InvalidTokenError } from "./errors.js";
import { Session } from "./session.js";

export interface OwnEditsOptions {
  /** It must differ between clusters that serve one host name. */
  cookiePrefix?: string;
  cookieDomain?: string;
}

export type Middleware = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

const SAFE_METHODS = new Set(["GET", "HEAD", "OPTIONS", "TRACE"]);
/** A write is visible to everybody after 5 s. The rest covers writes while a response is streamed. */
const WRITING_COOKIE_AGE_S = 30;

/**
 * Carries a user's session in two cookies, from the user's first write on. The writing cookie makes each request's
 * first read probe the primary. It does not depend on the token, so a write needs no cache, and a slow response that
 * restores an older token hides no edit.
 */
export function openRequestSession(
  connection: Connection,
  commitTimeoutMs: number,
  { cookiePrefix = "fencecache", cookieDomain }: OwnEditsOptions,
  request: IncomingMessage,
  response: ServerResponse,
): Session {
  const tokenCookie = `${cookiePrefix}_session`;
  const writingCookie = `${cookiePrefix}_writing`;
  const cookies = parse(request.headers.cookie ?? "");
  const token = cookies[tokenCookie] || undefined;
  const followsWrite = writingCookie in cookies;
  const isWriting = !SAFE_METHODS.has(request.method ?? "");
  const session = new RequestSession(connection, commitTimeoutMs, token, followsWrite, isWriting);

  function setCookie(name: string, value: string, maxAge?: number): void {
    const secure = (request as { secure?: boolean }).secure ?? (request.socket as TLSSocket).encrypted;
    const options = { domain: cookieDomain, httpOnly: true, maxAge, path: "/", sameSite: "lax", secure } as const;
    response.appendHeader("Set-Cookie", serialize(name, value, options));
  }

  onHeaders(response, () => {
    const newToken = session.latestToken;
    const replacesToken = newToken !== token && (token !== undefined || followsWrite || session.hasWritten);
    // After a discarded token, only a probe covers what the user has read.
    if (session.hasWritten || (replacesToken && newToken === undefined)) {
      setCookie(writingCookie, "1", WRITING_COOKIE_AGE_S);
    }
    if (replacesToken) {
      setCookie(tokenCookie, newToken ?? "", newToken === undefined ? 0 : undefined);
    }
    if (session.hasWritten || replacesToken) {
      response.appendHeader("Cache-Control", "private");
    }
  });
  return session;
}

/** Replaces a cookie's unusable token. After lost commits, a user gets an error and continues from a probe. */
class RequestSession extends Session {
  hasWritten: boolean;

  /** If `isWriting`, each read probes, because the request can write in SQL at any time. */
  constructor(
    connection: Connection,
    commitTimeoutMs: number,
    token: string | undefined,
    followsWrite: boolean,
    private readonly isWriting: boolean,
  ) {
    super(connection, commitTimeoutMs, token);
    this.hasWritten = isWriting;
    if (followsWrite) {
      super.recordDatabaseCommit();
    }
  }

  override recordDatabaseCommit(): void {
    this.hasWritten = true;
    super.recordDatabaseCommit();
  }

  protected override runCommit(command: Command): Promise<Reply> {
    this.hasWritten = true;
    return this.#replaceUnusableToken(() => super.runCommit(command));
  }

  protected override runCommands(commands: Command[]): Promise<(Reply | FenceCacheError)[]> {
    if (this.isWriting) {
      super.recordDatabaseCommit();
    }
    return this.#replaceUnusableToken(() => super.runCommands(commands));
  }

  async #replaceUnusableToken<Result>(call: () => Promise<Result>): Promise<Result> {
    try {
      return await call();
    } catch (error) {
      if (error instanceof InvalidTokenError || error instanceof HistoryChangedError) {
        this.discardToken();
      }
      if (error instanceof InvalidTokenError) {
        return call();
      }
      throw error;
    }
  }
}
