import { EventEmitter, on, once } from "node:events";
import { promisify } from "node:util";
import { create, type DescMethod, fromBinary, type Message, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { AnySchema, anyPack } from "@bufbuild/protobuf/wkt";
import * as grpc from "@grpc/grpc-js";
import { Client } from "fairlog";
import { ClusterService, type GetRoutesRequest } from "fairlog/v1/cluster_pb";
import { FailureSchema } from "fairlog/v1/failure_pb";
import { type AppendBatch, type AppendRequest, LogService, type TailRequest } from "fairlog/v1/log_pb";

export type FailureFields = MessageInitShape<typeof FailureSchema>;

function defineMethod(method: DescMethod): grpc.MethodDefinition<Message, Record<string, unknown>> {
  return {
    path: `/${method.parent.typeName}/${method.name}`,
    requestStream: method.methodKind === "bidi_streaming",
    responseStream: method.methodKind !== "unary",
    requestDeserialize: (bytes) => fromBinary(method.input, bytes),
    responseSerialize: (message) => Buffer.from(toBinary(method.output, create(method.output, message))),
    requestSerialize: () => Buffer.alloc(0),
    responseDeserialize: () => ({}),
  };
}

/** Leads every tenant, and lets the test answer each append. It lists one tenant, with one record and no consumer. */
export class MockNode {
  client!: Client;
  address = "";
  token = "t";
  stream!: grpc.ServerDuplexStream<AppendBatch, object>;
  /** The next tail gets it. Without it, a tail gets one record. */
  tailFailure?: FailureFields;
  private readonly server = new grpc.Server();
  private readonly emitter = new EventEmitter();
  private readonly requests = on(this.emitter, "append");
  readonly putArrival = once(this.emitter, "put");

  static async start(): Promise<MockNode> {
    const node = new MockNode();
    const { server } = node;
    const bindPort = () =>
      promisify(server.bindAsync).call(server, "127.0.0.1:0", grpc.ServerCredentials.createInsecure());
    const [grpcAddress, otherAddress] = [`127.0.0.1:${await bindPort()}`, `127.0.0.1:${await bindPort()}`];
    server.addService(
      {
        getRoutes: defineMethod(ClusterService.method.getRoutes),
        append: defineMethod(LogService.method.appendStream),
        getConsumerLag: defineMethod(LogService.method.getConsumerLag),
        putConsumer: defineMethod(LogService.method.putConsumer),
        tail: defineMethod(LogService.method.tail),
      },
      {
        getRoutes: ({ request }: { request: GetRoutesRequest }, respond: grpc.sendUnaryData<object>) =>
          respond(null, {
            clusterId: "c1",
            nodes: [
              { id: 4, grpcAddress },
              { id: 5, grpcAddress: otherAddress },
            ],
            groups: [{ id: 1, leaderNodeId: 4, replicaNodeIds: [4] }],
            routes: request.tenants.map((tenant) => ({ tenant, tenantId: 7n, groupId: 1 })),
          }),
        getConsumerLag: (_: unknown, respond: grpc.sendUnaryData<object>) =>
          respond(null, { consumers: [{ tenant: "a", tenantId: 7n, logEpoch: 1n, endOffset: 1n }], nextMarker: 8n }),
        putConsumer: () => node.emitter.emit("put"),
        tail: (stream: grpc.ServerWritableStream<TailRequest, object>) => {
          const [offset, failure] = [stream.request.positions[0]?.offset ?? 0n, node.tailFailure];
          const page = { records: [{ offset, commitTime: {} }], nextOffset: offset + 1n };
          node.tailFailure = undefined;
          stream.write({ tenant: "a", tenantId: 7n, logEpoch: 1n, ...(failure ? { failure } : page) });
        },
        append: (stream: MockNode["stream"]) => {
          node.stream = stream;
          stream.sendMetadata(new grpc.Metadata());
          stream.on("data", (batch: AppendBatch) => {
            for (const request of batch.appends) node.emitter.emit("append", request);
          });
        },
      },
    );
    node.address = grpcAddress;
    node.client = new Client({ endpoints: [grpcAddress], token: () => node.token });
    return node;
  }

  async receiveAppend(): Promise<AppendRequest> {
    return (await this.requests.next()).value[0];
  }

  storeAppend({ requestId }: AppendRequest, firstOffset = 0n, windowBytes = 0): void {
    this.stream.write({ results: [{ requestId, firstOffset, recordCount: 1, logEpoch: 3n, windowBytes }] });
  }

  failAppend({ requestId }: AppendRequest, failure: FailureFields): void {
    this.stream.write({ results: [{ requestId, failure }] });
  }

  endStream(failure: FailureFields): void {
    const detail = toBinary(AnySchema, anyPack(FailureSchema, create(FailureSchema, failure)));
    const status = new BinaryWriter().tag(3, WireType.LengthDelimited).bytes(detail).finish();
    const metadata = new grpc.Metadata();
    metadata.set("grpc-status-details-bin", Buffer.from(status));
    this.stream.emit("error", { code: grpc.status.UNKNOWN, metadata });
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await this.client.close();
    this.server.forceShutdown();
  }
}
