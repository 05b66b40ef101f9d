import { validateOptions } from "./options.js";

/** An offset in whichever log has the tenant's name now. A number must be a safe integer. */
export type Offset = bigint | number;

/**
 * An offset together with the log that it belongs to. `new Position()` is offset 0 of the tenant's current log.
 *
 * A call with a position fails if the tenant was deleted and created again, or if a recovery has discarded records
 * before the offset. `toString` and `parse` convert it to and from the text form that the other SDKs use.
 */
export class Position {
  readonly tenantId: bigint;
  readonly logEpoch: bigint;
  readonly offset: bigint;

  constructor(fields: { tenantId?: bigint; logEpoch?: bigint; offset?: Offset } = {}) {
    validateOptions("Position", fields);
    this.tenantId = convertUint64(fields.tenantId ?? 0n, "tenantId");
    this.logEpoch = convertUint64(fields.logEpoch ?? 0n, "logEpoch");
    this.offset = convertUint64(fields.offset ?? 0n, "offset");
  }

  /** Returns the position of `text`. Throws a `RangeError` unless it is TENANT_ID:LOG_EPOCH:OFFSET. */
  static parse(text: string): Position {
    if (!/^\d{1,20}:\d{1,20}:\d{1,20}$/.test(text)) {
      throw new RangeError(`position is ${JSON.stringify(text.slice(0, 64))}, expected TENANT_ID:LOG_EPOCH:OFFSET`);
    }
    const [tenantId, logEpoch, offset] = text.split(":").map(BigInt);
    return new Position({ tenantId, logEpoch, offset });
  }

  toString(): string {
    return `${this.tenantId}:${this.logEpoch}:${this.offset}`;
  }

  toJSON(): string {
    return this.toString();
  }
}

export function convertPosition(position: Position | Offset): Position {
  // A structured clone of a position has its fields, but not its class.
  const isObject = typeof position === "object" && position?.offset !== undefined;
  return new Position(isObject ? position : { offset: convertUint64(position, "position") });
}

/** Returns the argument `name` as a bigint. A number that may have been rounded is refused. */
export function convertUint64(value: unknown, name: string): bigint {
  const integer = Number.isSafeInteger(value) ? BigInt(value as number) : value;
  if (typeof integer !== "bigint" || BigInt.asUintN(64, integer) !== integer) {
    throw new RangeError(`${name} is the ${typeof value} ${value}, expected an unsigned 64-bit bigint or safe integer`);
  }
  return integer;
}
