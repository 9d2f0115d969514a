import { readFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import type { RedisOptions } from "ioredis";
import { Commands } from "./commands.js";
import { type Command, Connection, type Reply } from "./connection.js";
import { type Middleware, openRequestSession, type OwnEditsOptions } from "./own-edits.js";
import { ReadBatcher } from "./read-batch.js";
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
  readonly #requestSessions = new WeakMap<IncomingMessage, Session>();
  readonly #batcher = new ReadBatcher(
    async (keys) => (await this.#connection.sendCommands(keys.map((key) => ["GET", key]))) as (Buffer | null | Error)[],
  );

  constructor(url: string, { credentialFile, commitTimeoutMs = 10_000, redis }: ClientOptions = {}) {
    super(commitTimeoutMs);
    const credential = credentialFile === undefined ? {} : { password: readFileSync(credentialFile, "utf8").trim() };
    this.#connection = new Connection(url, { ...credential, ...redis });
  }

  /** Continues the session of `token`, or begins one. It makes no call. */
  openSession(token?: string): Session {
    return new Session(this.#connection, this.commitTimeoutMs, token);
  }

  /** Returns a middleware for Express or `node:http` that shows each user their own edits on every server. */
  ownEdits(options: OwnEditsOptions = {}): Middleware {
    return (request, response, next) => {
      const session = openRequestSession(this.#connection, this.commitTimeoutMs, options, request, response);
      this.#requestSessions.set(request, session);
      next();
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
  }

  protected readValues(keys: string[]): Promise<(Buffer | null)[]> {
    return this.#batcher.readValues(keys);
  }

  protected runRead(command: Command): Promise<Reply> {
    return this.#connection.runCommand(command);
  }

  protected drawPermit(): Promise<Reply> {
    return this.#connection.runCommand(["DB.PERMIT"]);
  }

  protected runCommit(command: Command): Promise<Reply> {
    return this.#connection.runCommand(command);
  }
}
