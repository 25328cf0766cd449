/** In the order of their numbers in driftway_core.h, from 1. That header describes each. */
export const CODES = [
  "FAILED",
  "TOO_FEW_RELAYS",
  "BAD_ARGUMENT",
  "BAD_FILE",
  "CHECKPOINT_TOO_OLD",
  "NO_VERDICT",
  "EXPIRED",
  "WRONG_CLOCK",
  "CANCELLED",
  "OUT_OF_MEMORY",
  "TIMED_OUT",
] as const;

export type Code = (typeof CODES)[number];

export class DriftwayError extends Error {
  override readonly name = "DriftwayError";

  constructor(
    readonly code: Code,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** Node's fetch says only "fetch failed", and keeps the reason in `cause`. */
export function wordsOf(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause instanceof Error && error.cause.message !== "" ? error.cause.message : error.message;
}
