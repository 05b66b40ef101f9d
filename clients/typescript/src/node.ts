/** The connections to one node. */

import { setTimeout as sleep } from "node:timers/promises";
import type { SecureContext } from "node:tls";
import {
  create,
  type DescMessage,
  type DescMethod,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { AnySchema, anyUnpack } from "@bufbuild/protobuf/wkt";
import * as grpc from "@grpc/grpc-js";
import { Deferred, subscribeToAbort } from "./async.js";
import { AttemptError, type Call } from "./call.js";
import { Channel } from "./channel.js";
import { createRefusal, createUnknownFailure } from "./errors.js";
import { ClusterService, type GetRoutesResponse } from "./generated/fairlog/v1/cluster_pb.js";
import { type Failure, FailureSchema, Reason } from "./generated/fairlog/v1/failure_pb.js";

const CONNECT_POLL_INTERVAL_MS = 5;
const LOOKUP_TIMEOUT_MS = 5000;
const REDIAL_DELAY_MS = 1000; // A connection to another service is replaced after this time.
const TOKEN_KEY_CHECK_INTERVAL_MS = 5000;
const MAX_RPC_TIMEOUT_MS = 86_400_000;
const MAX_TOKEN_BYTES = 4096; // gRPC would refuse a much longer one with a status that looks temporary.
const STATUS_DETAILS_FIELD = 3;

const REASONS_BY_CODE: { [code in grpc.status]?: Reason } = {
  [grpc.status.DEADLINE_EXCEEDED]: Reason.TIMEOUT,
  [grpc.status.INVALID_ARGUMENT]: Reason.INVALID_ARGUMENT,
  [grpc.status.PERMISSION_DENIED]: Reason.PERMISSION_DENIED,
  [grpc.status.RESOURCE_EXHAUSTED]: Reason.TOO_LARGE,
  [grpc.status.UNAUTHENTICATED]: Reason.UNAUTHENTICATED,
  [grpc.status.UNIMPLEMENTED]: Reason.INVALID_ARGUMENT,
};

export const CLOSED = createRefusal(Reason.UNAVAILABLE, "the client is closed");

/**
 * A node has a connection for each lane, so that large messages do not delay small ones.
 * Tails have their own, because a node closes the connection of a consumer that stops reading.
 */
export type Lane = "main" | "upload" | "read" | "tail";

export type Method<Input extends DescMessage, Output extends DescMessage> = DescMethod & {
  input: Input;
  output: Output;
};

/** What the parts of one client share. */
export class Session {
  /** Empty until a node has named it. */
  clusterId = "";
  isClosed = false;
  /** Of the addresses that the cluster advertises. */
  nodeCount = 0;
  /** Have refused the token without a `Failure` since the last unary success. */
  readonly refusingNodes = new Set<Node>();

  constructor(
    private readonly getToken: () => string,
    readonly secureContext: SecureContext | undefined,
  ) {}

  /** Returns the current token. An exception of `getToken` refuses the attempt. */
  fetchToken(): string {
    try {
      const token = this.getToken();
      if (typeof token !== "string") throw new TypeError(`token is of type ${typeof token}, expected a string`);
      if (!/^[ -~]*$/.test(token.trim())) throw new TypeError("token is not printable ASCII");
      if (token.length > MAX_TOKEN_BYTES)
        throw new RangeError(`token has ${token.length} bytes, expected at most ${MAX_TOKEN_BYTES}`);
      return token.trim();
    } catch (error) {
      throw new AttemptError(createRefusal(Reason.UNAUTHENTICATED, `cannot get the token: ${error}`));
    }
  }

  isTokenReplaced(token: string | undefined): boolean {
    try {
      return token !== undefined && this.fetchToken() !== token;
    } catch {
      return false;
    }
  }

  /**
   * Calls `replaceStream` once the current token has another cluster key than `streamToken`, unless `rpc` ends first.
   * An open stream would otherwise keep its key in use, and `fairlog key retire` would refuse that key.
   */
  watchTokenKey(rpc: grpc.Call, streamToken: string, replaceStream: () => void): void {
    const timer = setInterval(() => {
      if (!this.isTokenKeyReplaced(streamToken)) return;
      clearInterval(timer);
      replaceStream();
    }, TOKEN_KEY_CHECK_INTERVAL_MS).unref();
    rpc.on("status", () => clearInterval(timer));
  }

  private isTokenKeyReplaced(streamToken: string): boolean {
    try {
      const token = this.fetchToken();
      return !streamToken.startsWith(token.slice(0, token.indexOf(".") + 1)); // The header of a JWT names its key.
    } catch {
      return false;
    }
  }
}

/** One address. Its channels are created on first use. */
export class Node {
  /** Of the node that should answer. 0 for an endpoint that is no node's address. */
  id = 0;
  /** Those whose current attempt waits for this node. */
  readonly calls = new Set<Call>();
  isWatched = false;
  responseTime = -Infinity;
  private readonly channels = new Map<Lane, Channel>();
  private readonly pendingConnections = new Map<Lane, Promise<void>>();
  private readonly rpcs = new Set<grpc.Call>();

  constructor(
    readonly session: Session,
    readonly address: string,
  ) {}

  /** Waits until the lane has a connection. A failure to connect is a refusal, because nothing was sent. */
  connectChannel(lane: Lane): Promise<void> {
    let connection = this.pendingConnections.get(lane);
    if (!connection) {
      connection = this.pollChannel(lane).finally(() => this.pendingConnections.delete(lane));
      this.pendingConnections.set(lane, connection);
    }
    return connection;
  }

  private async pollChannel(lane: Lane): Promise<void> {
    const channel = this.getClient(lane).getChannel();
    for (;;) {
      const state = channel.getConnectivityState(true);
      if (state === grpc.connectivityState.READY) return;
      if (state === grpc.connectivityState.TRANSIENT_FAILURE || state === grpc.connectivityState.SHUTDOWN) {
        throw new AttemptError(createRefusal(Reason.UNAVAILABLE, `no connection to node ${this.address}`));
      }
      await sleep(CONNECT_POLL_INTERVAL_MS);
    }
  }

  /** Starts a unary RPC. `response` is rejected with an `AttemptError`, which this method can throw too. */
  invokeMethod<Input extends DescMessage, Output extends DescMessage>(
    lane: Lane,
    method: Method<Input, Output>,
    request: MessageInitShape<Input>,
    timeoutMs: number,
  ): { response: Promise<MessageShape<Output>>; cancel: () => void } {
    const token = this.session.fetchToken();
    const response = new Deferred<MessageShape<Output>>();
    const rpc = this.getClient(lane).makeUnaryRequest(
      ...describeMethod(method),
      request,
      this.createMetadata(token, method),
      { deadline: Date.now() + Math.ceil(Math.min(timeoutMs, MAX_RPC_TIMEOUT_MS)) },
      (error, message) => {
        if (error) return response.reject(new AttemptError(this.convertError(lane, error), token));
        this.responseTime = performance.now();
        this.session.refusingNodes.clear();
        response.resolve(message as MessageShape<Output>);
      },
    );
    this.trackRpc(rpc);
    return { response: response.promise, cancel: () => rpc.cancel() };
  }

  /**
   * Starts a streaming RPC on a lane that is connected, or throws an `AttemptError`.
   * gRPC discards unread messages when a status other than OK arrives, so `onEnd` does not imply that all were seen.
   */
  openStream<Input extends DescMessage, Output extends DescMessage>(
    lane: Lane,
    method: Method<Input, Output>,
    token: string,
    onMessage: (message: MessageShape<Output>) => void,
    onEnd: (failure: Failure) => void,
  ): grpc.ClientDuplexStream<MessageInitShape<Input>, MessageShape<Output>> {
    const metadata = this.createMetadata(token, method);
    const rpc = this.getClient(lane).makeBidiStreamRequest(...describeMethod(method), metadata);
    let failure = createUnknownFailure(Reason.CONNECTION_LOST, `node ${this.address} has ended ${method.name}`);
    rpc.on("data", (message: MessageShape<Output>) => {
      this.responseTime = performance.now();
      onMessage(message);
    });
    rpc.on("error", (error: Error | grpc.ServiceError) => {
      if ("metadata" in error) failure = this.convertError(lane, error);
    });
    rpc.on("end", () => onEnd(failure));
    this.trackRpc(rpc);
    return rpc;
  }

  /** Calls GetRoutes. The error is returned, so that the promise may be left unawaited. */
  async fetchRoutes(
    tenants: string[],
    localOnly: boolean,
    signal: AbortSignal,
  ): Promise<GetRoutesResponse | AttemptError> {
    let unsubscribe: (() => void) | undefined;
    try {
      const rpc = this.invokeMethod("main", ClusterService.method.getRoutes, { tenants, localOnly }, LOOKUP_TIMEOUT_MS);
      unsubscribe = subscribeToAbort(signal, rpc.cancel);
      return await rpc.response;
    } catch (error) {
      return requireAttemptError(error);
    } finally {
      unsubscribe?.();
    }
  }

  closeChannels(): void {
    for (const rpc of this.rpcs) rpc.cancel();
    for (const channel of this.channels.values()) channel.close();
    this.channels.clear();
  }

  /** Returns the failure of an RPC on `lane`. If another service has the address, the node is unreachable. */
  private convertError(lane: Lane, status: grpc.StatusObject): Failure {
    const failure = findFailure(status);
    if (failure) return failure;
    // A node of an earlier release only lacks a method.
    let isUnreachable = status.code === grpc.status.UNIMPLEMENTED && !status.details.includes("unknown method");
    if (this.id && (status.code === grpc.status.UNAUTHENTICATED || status.code === grpc.status.PERMISSION_DENIED)) {
      // A proxy would refuse the token at a second node too.
      isUnreachable = this.session.refusingNodes.add(this).size < Math.min(2, this.session.nodeCount);
    }
    if (!isUnreachable) {
      const reason = REASONS_BY_CODE[status.code] ?? Reason.CONNECTION_LOST;
      return createUnknownFailure(reason, status.details || grpc.status[status.code]);
    }
    // The next channel looks the name up again, which can lead to the node by then.
    const channel = this.channels.get(lane);
    setTimeout(() => channel?.close(), REDIAL_DELAY_MS).unref();
    const message = `the server at ${this.address} is not a fairlog node: ${status.details}`;
    return createUnknownFailure(Reason.CONNECTION_LOST, message);
  }

  private trackRpc(rpc: grpc.Call): void {
    this.rpcs.add(rpc);
    rpc.on("status", () => this.rpcs.delete(rpc));
  }

  /** Names the recipient of a call. Any other node refuses it and closes the connection, so gRPC dials again. */
  private createMetadata(token: string, method: DescMethod): grpc.Metadata {
    const metadata = new grpc.Metadata();
    metadata.set("authorization", `Bearer ${token}`);
    metadata.set("fairlog-no-forward", "1");
    if (this.session.clusterId) metadata.set("fairlog-cluster-id", this.session.clusterId);
    if (this.id && method !== ClusterService.method.getRoutes) metadata.set("fairlog-node-id", String(this.id));
    return metadata;
  }

  private getClient(lane: Lane): grpc.Client {
    if (this.session.isClosed) throw new AttemptError(CLOSED);
    let channel = this.channels.get(lane);
    if (!channel || channel.isClosed()) {
      channel = new Channel(this.address, this.session.secureContext);
      this.channels.set(lane, channel);
    }
    return channel.useClient();
  }
}

/** Returns `error` if it is the failure of an attempt, and throws it otherwise. */
export function requireAttemptError(error: unknown): AttemptError {
  if (error instanceof AttemptError) return error;
  throw error;
}

/** Returns the path, the serializer and the deserializer of `method`. */
function describeMethod<Input extends DescMessage, Output extends DescMessage>(method: Method<Input, Output>) {
  const input: Input = method.input;
  const output: Output = method.output;
  return [
    `/${method.parent.typeName}/${method.name}`,
    (request: MessageInitShape<Input>): Buffer => {
      const bytes = toBinary(input, create(input, request));
      return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
    },
    (bytes: Buffer): MessageShape<Output> => fromBinary(output, bytes),
  ] as const;
}

/** Returns the `Failure` in the details of `status`. */
function findFailure(status: grpc.StatusObject): Failure | undefined {
  for (const details of status.metadata.get("grpc-status-details-bin")) {
    // Reading the one field of google.rpc.Status saves a dependency.
    const reader = new BinaryReader(details as Buffer);
    try {
      while (reader.pos < reader.len) {
        const [fieldNumber, wireType] = reader.tag();
        if (fieldNumber !== STATUS_DETAILS_FIELD) {
          reader.skip(wireType, fieldNumber);
          continue;
        }
        const failure = anyUnpack(fromBinary(AnySchema, reader.bytes()), FailureSchema);
        if (failure) return failure;
      }
    } catch {
      // Malformed details state no outcome.
    }
  }
  return undefined;
}
