// The gateway checks a reply when it writes it. The reply then ages until the last one of its pipeline has been read.
import type { Command, Outcome } from "./connection.js";
import { UnavailableError } from "./errors.js";

/** The reply to `DB.GET`. */
export type RowReply = [value: Buffer | null, version: string, ageMs: string];

/** The bound of 5 s, less 1% for the drift of clocks and 50 ms for the return. */
const MAX_AGE_MS = 4900;
/** The gateway writes no answer with a higher proven age. */
const MAX_GATEWAY_AGE_MS = 4500;
const MAX_ATTEMPT_COUNT = 3;

/** Returns whether the reply to a command of the time `sentAtMs` may be returned now. */
export function isFresh(sentAtMs: number, ageMs = MAX_GATEWAY_AGE_MS): boolean {
  return ageMs + performance.now() - sentAtMs <= MAX_AGE_MS;
}

/** Returns the outcome of each `DB.GET` of `commands`. It repeats those whose replies have expired. */
export async function readFreshRows(
  runReads: (commands: Command[]) => Promise<Outcome[]>,
  commands: Command[],
): Promise<(RowReply | Error)[]> {
  const outcomes = new Array<RowReply | Error>(commands.length);
  const sentAtMs = new Array<number>(commands.length);
  const hasExpired = (index: number) => {
    const outcome = outcomes[index];
    return !(outcome instanceof Error || isFresh(sentAtMs[index], Number(outcome[2])));
  };
  const allIndexes = [...commands.keys()];
  let expiredIndexes = allIndexes;
  for (let attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT && expiredIndexes.length > 0; attemptCount++) {
    const nowMs = performance.now();
    const replies = await runReads(expiredIndexes.map((index) => commands[index]));
    expiredIndexes.forEach((index, replyIndex) => {
      outcomes[index] = replies[replyIndex] as RowReply | Error;
      sentAtMs[index] = nowMs;
    });
    expiredIndexes = allIndexes.filter(hasExpired);
  }
  for (const index of expiredIndexes) {
    outcomes[index] = new UnavailableError(
      `the answer expired before the call could return, in attemptCount=${String(MAX_ATTEMPT_COUNT)}`,
    );
  }
  return outcomes;
}
