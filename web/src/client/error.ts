const TEMPORARY = ["throttled", "over_quota", "overloaded", "unavailable", "disconnected"] as const;
const LASTING = ["invalid", "unauthorized", "forbidden", "not_found", "too_large"] as const;
const UNSENT = " (this try was not sent)";

/**
 * The API's codes, `disconnected` when the node gave no answer, and `unconfirmed` for a message that
 * may be stored and can no longer be retried.
 */
export type ErrorCode = (typeof TEMPORARY)[number] | (typeof LASTING)[number] | "unconfirmed";

/** A refusal as the node sends it. */
export interface Refusal {
  error: ErrorCode;
  message: string;
  /** For a first try whose stamp is behind: the time to stamp after. */
  topic_time?: number;
}

export class LedgerpostError extends Error {
  override readonly name = "LedgerpostError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly topicTime?: number,
  ) {
    super(message);
  }

  /** Whether the same request may succeed later. */
  get temporary(): boolean {
    return TEMPORARY.some((code) => code === this.code);
  }
}

/** A proxy's error may be JSON too. */
export const isRefusal = (body: unknown): body is Refusal =>
  [...TEMPORARY, ...LASTING].some((code) => code === (body as Refusal | null)?.error);

export const refused = ({ error, message, topic_time }: Refusal) =>
  new LedgerpostError(error, message, topic_time);

export const disconnected = () => new LedgerpostError("disconnected", "the node cannot be reached");

export const hasCode = (error: unknown, code: ErrorCode): error is LedgerpostError =>
  error instanceof LedgerpostError && error.code === code;

/** Whether the node says of a refused publish that this try never left it. */
export const wasUnsent = ({ message }: LedgerpostError) => message.endsWith(UNSENT);

/** Takes that back, for a publish of which another try may have been stored. */
export const doubtful = (error: LedgerpostError) =>
  wasUnsent(error)
    ? new LedgerpostError(error.code, error.message.slice(0, -UNSENT.length))
    : error;

export const isTemporary = (error: unknown): error is LedgerpostError =>
  error instanceof LedgerpostError && error.temporary;
