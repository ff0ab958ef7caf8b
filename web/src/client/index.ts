export { Admin } from "./admin.ts";
export { Client, type ClientOptions, type Update } from "./client.ts";
export { LedgerpostError, type ErrorCode } from "./error.ts";
export type { CallOptions, Tried } from "./failover.ts";
export { fetchFile, sendFile, type FileOptions, type Transfer } from "./files.ts";
export { timeOf, type PublishOptions } from "./outbox.ts";
export type { SubscribeOptions, Subscription } from "./subscription.ts";
export type * from "./types.ts";
export * from "./rooms.ts";
