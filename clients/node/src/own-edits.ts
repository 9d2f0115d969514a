import type { IncomingMessage, ServerResponse } from "node:http";
import onHeaders from "on-headers";
import type { Command, Connection, Outcome } from "./connection.js";
import { HistoryChangedError, InvalidTokenError } from "./errors.js";
import type { SessionCookies } from "./session-cookies.js";
import { isTokenError, Session } from "./session.js";

export type Middleware = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

const SAFE_METHODS = new Set(["GET", "HEAD", "OPTIONS", "TRACE"]);
const STATUS_CODES_WITHOUT_BODY = new Set([204, 304]);

/** Continues the session of the request's user, and stores it in the cookies of the response. */
export function openRequestSession(
  connection: Connection,
  commitTimeoutMs: number,
  cookies: SessionCookies,
  request: IncomingMessage,
  response: ServerResponse,
): RequestSession {
  const session = new RequestSession(connection, commitTimeoutMs, cookies, !SAFE_METHODS.has(request.method ?? ""));
  const isBodyComplete = observeBody(response);
  onHeaders(response, () => {
    if (!(cookies.tracksReads || session.hasWritten)) {
      return;
    }
    // No cookie can follow the headers, so these must assume that the rest of the body reads.
    const needsCommitId = session.hasWritten || session.hasFailedEarlyProbe || !isBodyComplete();
    const headers = [
      ...(needsCommitId ? cookies.formatCommitHeaders(session.hasWritten) : []),
      ...cookies.formatSessionHeaders(session, session.isUsed),
    ];
    if (headers.length > 0) {
      response.appendHeader("Set-Cookie", headers).appendHeader("Cache-Control", "private");
    }
  });
  return session;
}

/** Returns a test of whether the body has been decided, so that no later read can contribute to it. */
function observeBody(response: ServerResponse): () => boolean {
  let isEnding = false;
  const end = response.end.bind(response) as (...operands: unknown[]) => ServerResponse;
  response.end = (...operands: unknown[]) => {
    isEnding = true;
    return end(...operands);
  };
  return () =>
    isEnding ||
    response.hasHeader("Content-Length") ||
    response.hasHeader("ETag") ||
    STATUS_CODES_WITHOUT_BODY.has(response.statusCode);
}

/** Replaces a cookie's unusable token. After lost commits, one call fails. */
export class RequestSession extends Session {
  hasWritten: boolean;
  isUsed = false;
  /** The response then replaces the commit id, so that the user's later requests do not wait for the cache again. */
  hasFailedEarlyProbe = false;

  /** If `isWriting`, each read probes, because the request can write in SQL at any time. */
  constructor(
    connection: Connection,
    commitTimeoutMs: number,
    private readonly cookies: SessionCookies,
    private readonly isWriting: boolean,
  ) {
    super(connection, commitTimeoutMs, cookies.token);
    this.hasWritten = isWriting;
    if (cookies.needsProbe) {
      this.requireProbe();
    }
  }

  /**
   * Calls `next`, after a probe if the user's token lacks their edit. A streamed response may show that edit, and its
   * headers cannot await the token that would reveal the edit's loss. A failure keeps the token for a read to report.
   */
  startRequest(next: () => void): void {
    if (this.isWriting || !this.cookies.hasUnobservedWrite) {
      next();
      return;
    }
    void super
      .runCall([], false)
      .then(
        () => (this.isUsed = true),
        () => (this.hasFailedEarlyProbe = true),
      )
      .then(() => {
        next();
      });
  }

  override recordDatabaseCommit(): void {
    this.hasWritten = true;
    super.recordDatabaseCommit();
  }

  override discardToken(): void {
    this.isUsed = true;
    super.discardToken();
  }

  protected override async runCall(commands: Command[], isCommit: boolean): Promise<Outcome[]> {
    this.isUsed = true;
    this.hasWritten ||= isCommit;
    if (this.isWriting) {
      this.requireProbe();
    }
    try {
      return await super.runCall(commands, isCommit);
    } catch (error) {
      if (error instanceof HistoryChangedError) {
        this.cookies.recordHistoryChange();
      }
      if (isTokenError(error)) {
        this.discardToken();
      }
      if (error instanceof InvalidTokenError) {
        return super.runCall(commands, isCommit);
      }
      throw error;
    }
  }
}
