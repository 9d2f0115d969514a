import { Commands } from "./commands.js";
import { checkReply, type Command, type Connection, type Reply } from "./connection.js";
import { type FenceCacheError, HistoryChangedError, InvalidTokenError } from "./errors.js";
import { ReadBatcher } from "./read-batch.js";

type Outcome = Reply | FenceCacheError;

/** Reads its own writes and never goes backward, through any gateway. Its round trips run one at a time. */
export class Session extends Commands {
  #token: string | undefined;
  /** Whether the session may have made a commit that its token does not cover. */
  #needsSync = false;
  #previousCall: Promise<unknown> = Promise.resolve();
  readonly #batcher = new ReadBatcher(async (keys) => {
    const outcomes = await this.runCommands(keys.map((key) => ["DB.GET", key]));
    return outcomes.map((outcome) => (outcome instanceof Error ? outcome : (outcome as [Buffer | null])[0]));
  });

  constructor(
    private readonly connection: Connection,
    commitTimeoutMs: number,
    token?: string,
  ) {
    super(commitTimeoutMs);
    this.#token = token;
  }

  /** The token of the last successful call. Unlike `exportToken`, it may lack a later commit. */
  get latestToken(): string | undefined {
    return this.#token;
  }

  /** Makes the session's later reads reflect a completed commit in plain SQL. It makes no call. */
  recordDatabaseCommit(): void {
    this.#needsSync = true;
  }

  /** Returns a token for all that the session has written, recorded and read. */
  async exportToken(): Promise<string> {
    await this.#previousCall;
    if (this.#needsSync || this.#token === undefined) {
      this.#needsSync = true;
      await this.runCommands([]);
    }
    return this.#token as string;
  }

  /** Continues from the database's current state, after a HistoryChangedError or an InvalidTokenError. */
  discardToken(): void {
    this.#token = undefined;
    this.#needsSync = true;
  }

  protected readValues(keys: string[]): Promise<(Buffer | null)[]> {
    return this.#batcher.readValues(keys);
  }

  protected async runRead(command: Command): Promise<Reply> {
    return checkReply((await this.runCommands([command]))[0]);
  }

  protected drawPermit(): Promise<Reply> {
    return this.connection.runCommand(["DB.PERMIT"]);
  }

  protected runCommit(command: Command): Promise<Reply> {
    return this.#enqueueCall(async () => {
      const [reply, token] = await this.connection.sendCommands([this.#addToken(command), ["DB.TOKEN"]]);
      // A commit has succeeded even if its token is unavailable, and one that has failed may still take effect.
      if (reply instanceof Error || token instanceof Error) {
        this.#needsSync = true;
      } else {
        this.#token = String(token);
      }
      return checkReply(reply);
    });
  }

  /** Runs reads. It fails as a whole if the token or the probe does. */
  protected runCommands(commands: Command[]): Promise<Outcome[]> {
    return this.#enqueueCall(async () => {
      const sync: Command[] = this.#needsSync ? [["DB.SYNC"]] : [];
      // A commit that is recorded from now on needs another probe.
      this.#needsSync = false;
      const calls = [...sync, ...commands].map((command) => this.#addToken(command));
      const outcomes = await this.connection.sendCommands([...calls, ["DB.TOKEN"]]);
      const token = outcomes.pop() as Outcome;
      const failure =
        [...outcomes.splice(0, sync.length), token].find((outcome) => outcome instanceof Error) ??
        outcomes.find((outcome) => outcome instanceof InvalidTokenError || outcome instanceof HistoryChangedError);
      if (failure) {
        this.#needsSync ||= sync.length > 0;
        throw failure;
      }
      // The connection's token covers the session's only after a command has succeeded with it.
      if (sync.length > 0 || outcomes.some((outcome) => !(outcome instanceof Error))) {
        this.#token = String(token);
      }
      return outcomes;
    });
  }

  #addToken(command: Command): Command {
    return this.#token === undefined ? command : [...command, "TOKEN", this.#token];
  }

  #enqueueCall<Result>(call: () => Promise<Result>): Promise<Result> {
    const result = this.#previousCall.then(call);
    this.#previousCall = result.catch(() => {});
    return result;
  }
}
