import { readFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import type { RedisOptions } from "ioredis";
import { Commands } from "./commands.js";
import { type Command, Connection, type Reply } from "./connection.js";
import { isFresh, readFreshRows, type RowReply } from "./freshness.js";
import { joinKeyPrefixes } from "./keys.js";
import { type Middleware, openRequestSession } from "./own-edits.js";
import { ReadBatcher, type ValueOutcome } from "./read-batch.js";
import { RecentRequests } from "./recent-requests.js";
import { COOKIE_MODES, type OwnEditsOptions, SessionCookies } from "./session-cookies.js";
import { Session } from "./session.js";

export interface ClientOptions {
  credentialFile?: string;
  /** How long a commit is resent under its permit. The default is 10,000. */
  commitTimeoutMs?: number;
  /** Options of ioredis, such as `tls`. */
  redis?: RedisOptions;
}

/** Returns a client that connects on first use to a `redis://`, `rediss://` or `unix://` URL. */
export function connect(url: string, options: ClientOptions = {}): Client {
  return new Client(url, options);
}

/** Calls a gateway in the gateway's own session. */
export class Client extends Commands {
  readonly #connection: Connection;
  /** Sessions discard a socket's report of lost commits, so they have their own sockets. */
  readonly #sessionConnection: Connection;
  readonly #requestSessions = new WeakMap<IncomingMessage, Session>();
  readonly #batcher = new ReadBatcher((keys) => this.#readBatch(keys));

  constructor(url: string, { credentialFile, commitTimeoutMs = 10_000, redis }: ClientOptions = {}) {
    super(commitTimeoutMs);
    const credential = credentialFile === undefined ? {} : { password: readFileSync(credentialFile, "utf8").trim() };
    this.#connection = new Connection(url, { ...credential, ...redis });
    this.#sessionConnection = new Connection(url, { ...credential, ...redis });
  }

  /** Continues the session of `token`, or begins one. It makes no call. */
  openSession(token?: string): Session {
    return new Session(this.#sessionConnection, this.commitTimeoutMs, token);
  }

  /** Returns a middleware for Express or `node:http` that shows each user their own edits on every server. */
  ownEdits(options: OwnEditsOptions = {}): Middleware {
    if (options.cookieMode !== undefined && !COOKIE_MODES.includes(options.cookieMode)) {
      throw new TypeError(`cookieMode=${options.cookieMode} must be one of ${COOKIE_MODES.join(", ")}`);
    }
    const recentRequests = new RecentRequests();
    return (request, response, next) => {
      const cookies = new SessionCookies(request, options, recentRequests);
      const session = openRequestSession(this.#sessionConnection, this.commitTimeoutMs, cookies, request, response);
      this.#requestSessions.set(request, session);
      session.startRequest(next);
    };
  }

  /** Returns the session of the request's user. It is explicit, because callbacks can lose an asynchronous context. */
  getSession(request: IncomingMessage): Session {
    const session = this.#requestSessions.get(request);
    if (session === undefined) {
      throw new Error(`the request for url=${request.url} has not passed the middleware ownEdits()`);
    }
    return session;
  }

  close(): void {
    this.#connection.close();
    this.#sessionConnection.close();
  }

  protected readValues(keys: string[]): Promise<(Buffer | null)[]> {
    return this.#batcher.readValues(keys, joinKeyPrefixes(keys));
  }

  protected readRows(commands: Command[]): Promise<(RowReply | Error)[]> {
    return readFreshRows((expired) => this.#connection.sendCommands(expired), commands);
  }

  protected drawPermit(): Promise<Reply> {
    return this.#connection.runCommand(["DB.PERMIT"]);
  }

  protected runCommit(command: Command): Promise<Reply> {
    return this.#connection.runCommand(command);
  }

  /** `GET` is cheaper than `DB.GET`, but reports no age. */
  async #readBatch(keys: string[]): Promise<ValueOutcome[]> {
    const sentAtMs = performance.now();
    const outcomes = (await this.#connection.sendCommands(keys.map((key) => ["GET", key]))) as ValueOutcome[];
    if (isFresh(sentAtMs)) {
      return outcomes;
    }
    const answeredKeys = keys.filter((_, index) => !(outcomes[index] instanceof Error));
    const repeated = (await this.readValuesWithAges(answeredKeys)).values();
    return outcomes.map((outcome) => (outcome instanceof Error ? outcome : (repeated.next().value as ValueOutcome)));
  }
}
