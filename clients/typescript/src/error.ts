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
  const message = `the change may or may not have been made, by this request or a copy of it: ${cause}`;
  return new KedgeError({ status: 504, code: "unknown_outcome", message }, { cause });
}

export function hasCode(error: unknown, ...codes: string[]): boolean {
  return error instanceof KedgeError && codes.includes(error.code);
}

/** Whether an error is the outcome of all the attempts. One that never reached the key speaks only of its own. */
export function isAnswer(error: unknown, attempts: number): boolean {
  if (!(error instanceof KedgeError) || error.status >= 500 || error.status === 429) return false;
  const logged = Boolean(error.details.position);
  // A copy that is still on its way may be what has taken the room.
  if (error.code === "over_limit") return logged;
  if (hasCode(error, "unauthenticated", "forbidden")) return logged || attempts <= 1;
  return true;
}
