/** Performs the calls of `fairlog check --client-command` with this SDK. docs/testing.md specifies the protocol. */

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { create, type DescMessage, fromJson, type JsonValue, type MessageInitShape, toJson } from "@bufbuild/protobuf";
import { timestampDate } from "@bufbuild/protobuf/wkt";
import * as fairlog from "fairlog";
import { ConsumerSchema, DeleteConsumerResponseSchema, PutConsumerRequestSchema } from "fairlog/v1/consumer_pb";
import { type Failure, FailureSchema, Outcome } from "fairlog/v1/failure_pb";
import * as log from "fairlog/v1/log_pb";

interface Line {
  id: number;
  method: string;
  request: JsonValue;
  timeout: number;
  attemptTimeout: number;
  maxAttempts: number;
  maxPendingAppends: number;
}

/** Takes the outcome from the error's type, as an application does. Any other exception fails the check. */
function convertError(error: unknown): Failure {
  if (error instanceof AggregateError) return convertError(error.errors[0]); // Of consume, whose last commit has failed.
  if (!(error instanceof fairlog.FairlogError)) throw error;
  return {
    ...error.failure,
    currentVersions: error instanceof fairlog.VersionMismatchError ? error.currentVersions : {},
    outcome: error instanceof fairlog.OutcomeUnknownError ? Outcome.UNKNOWN : Outcome.NOT_STORED,
  };
}

function convertRecord({ key, commitTimeNs, ...record }: fairlog.LogRecord): MessageInitShape<typeof log.RecordSchema> {
  const commitTime = { seconds: commitTimeNs / 1_000_000_000n, nanos: Number(commitTimeNs % 1_000_000_000n) };
  return { ...record, binaryIdempotencyKey: Buffer.from(key), commitTime };
}

function convertOptions(request: log.AppendRequest): fairlog.SubmitOptions {
  const { headers, streams, expectedVersions, fenceToken, bulk, logEpoch, expectedOffset: offset } = request;
  const expectedOffset = offset === undefined ? undefined : new fairlog.Position({ logEpoch, offset });
  const key = request.idempotencyKey || request.binaryIdempotencyKey;
  const afterPosition = new fairlog.Position({ logEpoch: request.afterLogEpoch, offset: request.afterOffset });
  return { key, headers, streams, expectedVersions, fenceToken, bulk, expectedOffset, afterPosition };
}

async function runMethod(client: fairlog.Client, line: Line): Promise<void> {
  const retry = {
    timeoutMs: line.timeout * 1000 || undefined,
    attemptTimeoutMs: line.attemptTimeout * 1000 || undefined,
    maxAttempts: line.maxAttempts || undefined,
  };
  const writeReply = <Schema extends DescMessage>(
    schema: Schema,
    message: MessageInitShape<Schema>,
    field = "response",
  ) => process.stdout.write(`${JSON.stringify({ id: line.id, [field]: toJson(schema, create(schema, message)) })}\n`);
  const writeFailure = (error: unknown) => writeReply(FailureSchema, convertError(error), "failure");
  const writeBatch = ({ tenant, records, nextPosition: { logEpoch, offset: nextOffset } }: fairlog.TailBatch) =>
    writeReply(log.TailResponseSchema, { tenant, records: records.map(convertRecord), logEpoch, nextOffset });

  try {
    switch (line.method) {
      case "Append": {
        const request = fromJson(log.AppendRequestSchema, line.request);
        const afterKey = request.afterKey || request.binaryAfterKey;
        const options = { ...convertOptions(request), ...retry, afterKey: afterKey.length ? afterKey : undefined };
        writeReply(log.AppendResponseSchema, await client.append(request.tenant, request.records, options));
        break;
      }
      case "Read": {
        const { tenant, logEpoch, offset, maxBytes } = fromJson(log.ReadRequestSchema, line.request);
        const page = await client.read(tenant, new fairlog.Position({ logEpoch, offset }), { ...retry, maxBytes });
        const records = page.records.map(convertRecord);
        writeReply(log.ReadResponseSchema, { ...page, records, nextOffset: page.nextPosition.offset });
        break;
      }
      case "ReadStream": {
        const { tenant, stream, fromVersion, backward, maxBytes } = fromJson(log.ReadStreamRequestSchema, line.request);
        const page = await client.readStream(tenant, stream, { ...retry, fromVersion, backward, maxBytes });
        const records = page.records.map(convertRecord);
        writeReply(log.ReadStreamResponseSchema, { ...page, records, endOffset: page.endPosition.offset });
        break;
      }
      case "Trim": {
        const { tenant, logEpoch, offset } = fromJson(log.TrimRequestSchema, line.request);
        const startOffset = await client.trim(tenant, new fairlog.Position({ logEpoch, offset }), retry);
        writeReply(log.TrimResponseSchema, { startOffset });
        break;
      }
      case "ResolveKey":
      case "LookupKey": {
        const request = fromJson(log.KeyRequestSchema, line.request);
        const key = request.idempotencyKey || request.binaryIdempotencyKey;
        const options = { ...retry, firstSentTime: request.firstSentTime && timestampDate(request.firstSentTime) };
        const result = await client[line.method === "ResolveKey" ? "resolveKey" : "lookupKey"](
          request.tenant,
          key,
          options,
        );
        writeReply(log.KeyResponseSchema, { ...result, state: log.KeyResponse_State[result.state] });
        break;
      }
      case "PutConsumer":
      case "GetConsumer":
      case "DeleteConsumer": {
        const request = fromJson(PutConsumerRequestSchema, line.request); // It has the fields of all three.
        const { tenant, name, logEpoch, offset, expectedGeneration, idempotencyKey: key } = request;
        const options = { ...retry, expectedGeneration };
        if (line.method === "DeleteConsumer") {
          await client.deleteConsumer(tenant, name, options);
          writeReply(DeleteConsumerResponseSchema, {});
          break;
        }
        const consumer = await (line.method === "GetConsumer"
          ? client.getConsumer(tenant, name, retry)
          : client.putConsumer(tenant, name, new fairlog.Position({ logEpoch, offset }), { ...options, key }));
        writeReply(ConsumerSchema, { ...consumer, offset: consumer.position.offset });
        break;
      }
      case "Write": {
        const { appends } = fromJson(log.AppendBatchSchema, line.request);
        const options = { ...retry, maxPendingAppends: line.maxPendingAppends };
        const writer = client.createWriter(appends[0]?.tenant ?? "", options);
        const outcomes = appends.map(
          async (request) => (await writer.submit(request.records, convertOptions(request))).result,
        );
        void Promise.allSettled(outcomes); // Marks the rejections as handled until their turn.
        for (const outcome of outcomes) {
          await outcome.then((result) => writeReply(log.AppendResponseSchema, result), writeFailure);
        }
        break;
      }
      case "Tail": {
        const request = fromJson(log.TailRequestSchema, line.request);
        const positions = request.positions.map(
          ({ tenant, logEpoch, offset }) => [tenant, new fairlog.Position({ logEpoch, offset })] as const,
        );
        for await (const batch of client.tail(new Map(positions), { consumer: request.consumer })) writeBatch(batch);
        break;
      }
      case "Consume": {
        const { consumer, tenantPrefix } = fromJson(log.TailRequestSchema, line.request);
        await client.consume(consumer, writeBatch, { tenantPrefix });
        break;
      }
      default:
        throw new Error(`method is ${line.method}, which the driver does not know`);
    }
  } catch (error) {
    const endsTenant = error instanceof fairlog.OffsetTrimmedError || error instanceof fairlog.PositionDiscardedError;
    if (line.method !== "Tail" || !endsTenant) writeFailure(error);
    else writeReply(log.TailResponseSchema, { tenant: error.tenant, failure: convertError(error) });
  }
}

const { FAIRLOG_ENDPOINTS = "", FAIRLOG_TOKEN = "", FAIRLOG_CLUSTER_FILE } = process.env;

/** Returns the admin token, which changes when the checker rotates the key of its local cluster. */
function readToken(): string {
  return FAIRLOG_CLUSTER_FILE ? JSON.parse(readFileSync(FAIRLOG_CLUSTER_FILE, "utf8")).admin_token : FAIRLOG_TOKEN;
}

const attemptTimeoutMs = Number(process.env.FAIRLOG_TEST_ATTEMPT_TIMEOUT) * 1000 || undefined;
const client = new fairlog.Client({ endpoints: FAIRLOG_ENDPOINTS.split(","), token: readToken, attemptTimeoutMs });
createInterface(process.stdin)
  .on("line", (text) => void runMethod(client, JSON.parse(text)))
  .on("close", () => void client.close());
