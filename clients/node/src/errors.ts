/** A call that failed. An absent row is not an error. */
export class FenceCacheError extends Error {
  constructor(message: string, options?: ErrorOptions) {
    super(message, options);
    this.name = new.target.name;
  }
}

/** Express and similar frameworks answer with this error's `status` and `headers`. */
export class RefusedError extends FenceCacheError {
  readonly status = 503;
  readonly retryAfterMs = Number(/retry_after_ms=(\d+)/.exec(this.message)?.[1] ?? 100);
  readonly headers = { "Retry-After": String(Math.ceil(this.retryAfterMs / 1000)) };
}

/** The gateway or the primary was unreachable, or freshness was not proven. Nothing changed. */
export class UnavailableError extends RefusedError {}

/** The call changed nothing. Retry it after `retryAfterMs`. */
export class OverloadedError extends RefusedError {}

/** The database has lost commits that the caller may have seen. */
export class HistoryChangedError extends FenceCacheError {
  /** Present if the error ended a commit, which may have taken effect. */
  permit?: string;

  /** As for a RefusedError, but only a read is safe to repeat. */
  get status(): number {
    return this.permit === undefined ? 503 : 500;
  }

  get headers(): Record<string, string> {
    return this.permit === undefined ? { "Retry-After": "1" } : {};
  }
}

/** The commit may have taken effect, or still may. Repeating it with `permit` is safe. */
export class IndeterminateError extends FenceCacheError {
  permit?: string;
}

/** A row does not have the required version. Nothing changed. */
export class ConflictError extends FenceCacheError {}

/** A row has a later or concurrent edit. Nothing changed. */
export class SupersededError extends FenceCacheError {}

/** The permit is too old to tell whether it has committed. Read the rows from the primary. */
export class PermitExpiredError extends FenceCacheError {}

/** The session's token is malformed, forged or from another cluster. */
export class InvalidTokenError extends FenceCacheError {}

/** The request is invalid or exceeds a limit, or the credential does not permit it. */
export class RejectedError extends FenceCacheError {}
