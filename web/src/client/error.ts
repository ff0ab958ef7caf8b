const TEMPORARY = ["throttled", "over_quota", "overloaded", "unavailable", "disconnected"] as const;
const LASTING = ["invalid", "unauthorized", "forbidden", "not_found", "too_large"] as const;
const UNSENT = " (this try was not sent)";

/**
 * The API's codes, `disconnected` when the node gave no answer, and `unconfirmed` for a write that
 * was not acknowledged and may have taken effect.
 */
export type ErrorCode = (typeof TEMPORARY)[number] | (typeof LASTING)[number] | "unconfirmed";

/** A refusal as the node sends it. */
export interface Refusal {
  error: ErrorCode;
  message: string;
  /** For a first try whose stamp is behind: the time to stamp after. */
  topic_time?: number;
  /** For a call of rooms: in seconds, if it is more than one. */
  retry_after?: number;
}

export class LedgerpostError extends Error {
  override readonly name = "LedgerpostError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly topicTime?: number,
    /** The same request will not succeed within so many seconds. */
    readonly retryAfter = 0,
  ) {
    super(message);
  }

  /** Whether the same request may succeed later. */
  get temporary(): boolean {
    return TEMPORARY.some((code) => code === this.code) || isTemporary(this.cause);
  }
}

/** A proxy's error may be JSON too. */
export const isRefusal = (body: unknown): body is Refusal =>
  [...TEMPORARY, ...LASTING].some((code) => code === (body as Refusal | null)?.error);

export const refused = ({ error, message, topic_time, retry_after }: Refusal) =>
  new LedgerpostError(error, message, topic_time, retry_after);

export const disconnected = () => new LedgerpostError("disconnected", "the node cannot be reached");

export const hasCode = (error: unknown, code: ErrorCode): error is LedgerpostError =>
  error instanceof LedgerpostError && error.code === code;

/** Whether this try never left the client, or the node says that it never left there. */
export const wasUnsent = ({ message }: LedgerpostError) => message.endsWith(UNSENT);

/** Says so, which a lasting refusal does anyway. */
export const unsent = (error: LedgerpostError) =>
  leavesDoubt(error) ? new LedgerpostError(error.code, error.message + UNSENT) : error;

/** Whether the try at a write that failed so may have taken effect. */
export const leavesDoubt = (error: LedgerpostError) => error.temporary && !wasUnsent(error);

/** The cause, without a word on whether its try was sent. */
export const causeOf = (error: LedgerpostError): string =>
  error.cause instanceof LedgerpostError ? causeOf(error.cause) : error.message.replace(UNSENT, "");

/** The end of a write that may have taken effect. It is as temporary as its last failure. */
export function unconfirmed(last: LedgerpostError, why = causeOf(last)): LedgerpostError {
  const message = `it was not acknowledged, and ${why}; it may still appear`;
  return Object.assign(new LedgerpostError("unconfirmed", message), { cause: last });
}

export const isTemporary = (error: unknown): error is LedgerpostError =>
  error instanceof LedgerpostError && error.temporary;
