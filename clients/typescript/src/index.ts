export { Client, type ClientOptions } from "./client.js";
export {
  ConsumerNotFoundError,
  FairlogError,
  GenerationMismatchError,
  InvalidArgumentError,
  KeyConflictError,
  NotStoredError,
  OffsetMismatchError,
  OffsetTrimmedError,
  OutcomeUnknownError,
  PositionDiscardedError,
  TenantNotFoundError,
  ThrottledError,
  VersionMismatchError,
} from "./errors.js";
export { generateKey } from "./keys.js";
export { type Offset, Position } from "./position.js";
export type * from "./types.js";
export type { Writer } from "./writer.js";
