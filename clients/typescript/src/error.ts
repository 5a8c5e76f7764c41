import type * as types from "./types.js";

/** Why a request failed. After the code "unknown_outcome", a change may have been made, or may yet be. */
export class KedgeError extends Error {
  override name = "KedgeError";
  readonly status: number;
  readonly code: string;
  /** All that the answer said, such as the paths in conflict. */
  readonly details: types.Error;

  constructor(details: types.Error, options?: ErrorOptions) {
    super(details.message, options);
    this.status = details.status;
    this.code = details.code;
    this.details = details;
  }

  /** What the server said, if the client made an unknown outcome of it. Otherwise this error. */
  get refusal(): KedgeError {
    return this.cause instanceof KedgeError ? this.cause : this;
  }
}

export function notSent(reason: string): KedgeError {
  return new KedgeError({ status: 400, code: "invalid", message: `the request was not sent: ${reason}` });
}

export function unknownOutcome(cause: unknown): KedgeError {
  const message = `the change may or may not have been made: ${cause}`;
  return new KedgeError({ status: 504, code: "unknown_outcome", message }, { cause });
}

export function hasCode(error: unknown, ...codes: string[]): boolean {
  return error instanceof KedgeError && codes.includes(error.code);
}

/** Whether the request that ended with an error may have applied, or may yet. */
export function isUnanswered(error: unknown): boolean {
  return !(error instanceof KedgeError) || error.code === "unknown_outcome";
}

/** Whether an error refuses all that the token asks there, by its end or by a suspension. */
export function isShutOut(error: unknown): boolean {
  return error instanceof KedgeError && (error.code === "unauthenticated" || Boolean(error.details.suspended));
}

/** Whether an error ends a call. If an earlier attempt had no answer, only the answer to its key does. */
export function isAnswer(error: unknown, isDoubted: boolean): boolean {
  if (!(error instanceof KedgeError) || error.status === 429) return false;
  if (error.status >= 500) return error.code === "damaged" && !isDoubted;
  if (isDoubted && hasCode(error, "unauthenticated", "forbidden", "over_limit")) return Boolean(error.details.position);
  return true;
}
