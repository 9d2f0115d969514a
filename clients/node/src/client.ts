import { AsyncLocalStorage } from "node:async_hooks";
import { readFileSync } from "node:fs";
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

/** Calls a gateway in the current request's session, or outside a request in the gateway's own. */
export class Client extends Commands {
  readonly #connection: Connection;
  readonly #requestSession = new AsyncLocalStorage<Session>();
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
      this.#requestSession.run(session, next);
    };
  }

  /** Reports a SQL commit of the current request. Only a `GET`, `HEAD`, `OPTIONS` or `TRACE` must. */
  recordDatabaseCommit(): void {
    const session = this.#requestSession.getStore();
    if (session === undefined) {
      throw new Error("recordDatabaseCommit() is outside the middleware ownEdits(); call it on openSession() instead");
    }
    session.recordDatabaseCommit();
  }

  close(): void {
    this.#connection.close();
  }

  protected override getTarget(): Commands {
    return this.#requestSession.getStore() ?? this;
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
