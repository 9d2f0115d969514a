import { Commands } from "./commands.js";
import { checkOutcome, type Command, type Connection, type Outcome, type Reply } from "./connection.js";
import { HistoryChangedError, InvalidTokenError } from "./errors.js";
import { readFreshRows, type RowReply } from "./freshness.js";
import { ReadBatcher } from "./read-batch.js";

/** Reads its own writes and never goes backward, through any gateway. Its round trips run one at a time. */
export class Session extends Commands {
  #token: string | undefined;
  // They differ while the session may have made a commit that its token does not cover.
  #recordedCommitCount = 0;
  #observedCommitCount = 0;
  #previousCall: Promise<unknown> = Promise.resolve();
  readonly #batcher = new ReadBatcher((keys) => this.readValuesWithAges(keys));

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

  /** Whether the next read probes the primary. If not, `latestToken` covers every recorded commit. */
  get hasUnobservedCommits(): boolean {
    return this.#recordedCommitCount !== this.#observedCommitCount;
  }

  /** Makes the session's later reads reflect a completed commit in plain SQL. It makes no call. */
  recordDatabaseCommit(): void {
    this.requireProbe();
  }

  /** Returns a token for all that the session has written, recorded and read. */
  exportToken(): Promise<string> {
    return this.#enqueueCall(async () => {
      if (this.#token === undefined) {
        this.requireProbe();
      }
      await this.runCall([], false);
      return this.#token as string;
    });
  }

  /** Continues from the database's current state, after a HistoryChangedError or an InvalidTokenError. */
  discardToken(): void {
    this.#token = undefined;
    this.requireProbe();
  }

  protected requireProbe(): void {
    this.#recordedCommitCount++;
  }

  protected readValues(keys: string[]): Promise<(Buffer | null)[]> {
    return this.#batcher.readValues(keys);
  }

  protected readRows(commands: Command[]): Promise<(RowReply | Error)[]> {
    return this.#enqueueCall(() => readFreshRows((expired) => this.runCall(expired, false), commands));
  }

  protected drawPermit(): Promise<Reply> {
    return this.connection.runCommand(["DB.PERMIT"]);
  }

  protected runCommit(command: Command): Promise<Reply> {
    return this.#enqueueCall(async () => {
      try {
        return checkOutcome((await this.runCall([command], true))[0]);
      } catch (error) {
        // It may have taken effect.
        this.requireProbe();
        throw error;
      }
    });
  }

  /**
   * Runs every read, commit and export. It fails as a whole if a token or the probe does. A commit is then repeated
   * under its permit, since only a token that covers it can reveal its loss.
   */
  protected async runCall(commands: Command[], isCommit: boolean): Promise<Outcome[]> {
    const recordedCommitCount = this.#recordedCommitCount;
    const sync: Command[] = this.hasUnobservedCommits && !isCommit ? [["DB.SYNC"]] : [];
    if (sync.length + commands.length === 0) {
      return [];
    }
    const pipeline: Command[] = [...[...sync, ...commands].map((command) => this.#addToken(command)), ["DB.TOKEN"]];
    let outcomes = await this.connection.sendCommands(pipeline);
    if (outcomes.some((outcome) => outcome instanceof HistoryChangedError)) {
      // Each socket reports a loss once, whoever uses it, and the leading command takes that report. The error recurs
      // if the loss affects this session's token.
      outcomes = (await this.connection.sendCommands([["DB.TOKEN"], ...pipeline])).slice(1);
    }
    outcomes.filter(isTokenError).forEach(checkOutcome);
    outcomes.slice(0, isCommit ? 1 : sync.length).forEach(checkOutcome);
    const token = checkOutcome(outcomes.pop() as Outcome);
    // The socket's token covers the session's only after a command has succeeded with it.
    if (outcomes.some((outcome) => !(outcome instanceof Error))) {
      this.#token = String(token);
    }
    if (sync.length > 0) {
      this.#observedCommitCount = recordedCommitCount;
    }
    return outcomes.slice(sync.length);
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

/** Returns whether `error` means that the session can continue only without its token. */
export function isTokenError(error: unknown): boolean {
  return error instanceof InvalidTokenError || error instanceof HistoryChangedError;
}
