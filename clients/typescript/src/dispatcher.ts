/** Runs the attempts of every kind of call. */

import { setImmediate as waitForImmediate } from "node:timers/promises";
import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type { Append } from "./append.js";
import { AppendStream } from "./append-stream.js";
import { Deferred, startTimer, subscribeToAbort } from "./async.js";
import { type AttemptError, type Call, ROUTING_REASONS, TOKEN_REASONS, TRANSIENT_REASONS } from "./call.js";
import { createRefusal, getRetryAfterMs } from "./errors.js";
import { type Failure, Outcome, Reason } from "./generated/fairlog/v1/failure_pb.js";
import { LogService } from "./generated/fairlog/v1/log_pb.js";
import { CLOSED, type Method, type Node, requireAttemptError, type Session } from "./node.js";
import { Router } from "./router.js";
import type { AppendResult } from "./types.js";
import { Uploader } from "./upload.js";

const MAX_HINT_COUNT = 2; // Later redirects are verified by a search and paced, which ends cycles of stale hints.
const MAX_TOKEN_COUNT = 8; // Makes a refusal final although the token function returns a new token each time.
const RETRY_DELAY_MS = 20;
const HEALTHY_SEND_DURATION_MS = 1000; // A send that has lasted this long, such as a tail's, resets both counts.
const EARLIER_FAILURE = "; earlier failure: ";

export const ABORTED = createRefusal(Reason.TIMEOUT, "the call's signal was aborted");

export class Dispatcher {
  private readonly router: Router;
  private readonly calls = new Set<Call>();
  private readonly streams = new Map<Node, AppendStream>();
  private readonly uploader = new Uploader();

  constructor(
    readonly session: Session,
    endpoints: readonly string[],
  ) {
    this.router = new Router(session, endpoints);
  }

  /** Calls `send` at the tenant's leader until it returns, or throws the `FairlogError` that ends `call`. */
  async runCall<C extends Call, Result>(call: C, send: (call: C, node: Node) => Promise<Result>): Promise<Result> {
    let now = performance.now();
    const deadline = now + call.timeoutMs;
    let attemptDeadline = Math.min(now + call.attemptTimeoutMs, deadline);
    let [attemptCount, redirectCount, tokenCount, delayMs] = [1, 0, 0, 0];
    let lastFailure: Failure | undefined;
    if (this.session.isClosed) call.abortCall(CLOSED);
    const unsubscribe = call.signal && subscribeToAbort(call.signal, () => call.abortCall(ABORTED));
    this.calls.add(call);
    try {
      while (!call.finalFailure) {
        const startTime = now;
        let node: Node | undefined;
        let error: AttemptError;
        call.attemptDeadline = attemptDeadline;
        const timer = startTimer(() => {
          now = attemptDeadline; // A timer can fire a millisecond early.
          call.abortAttempt(describeTimeout(call, node, lastFailure));
        }, attemptDeadline - now);
        try {
          if (delayMs) await delayCall(call, delayMs);
          if (!call.tenant) {
            node = await this.router.locateAnyNode(call);
            this.router.watchCall(call, node);
            return await send(call, node);
          }
          node = this.router.findCachedLeader(call) ?? (await this.router.locateLeader(call));
          call.tenantId ||= call.route.tenantId;
          this.router.watchCall(call, node);
          return await send(call, node);
        } catch (thrown) {
          error = requireAttemptError(thrown);
        } finally {
          clearTimeout(timer);
          call.endAttempt();
          node?.calls.delete(call);
        }
        if (call.finalFailure) break;

        let { failure, token } = error;
        lastFailure = failure;
        now = Math.max(now, performance.now());
        if (now - startTime - delayMs > HEALTHY_SEND_DURATION_MS) redirectCount = tokenCount = 0;
        let isRedirect = this.updateRoute(call, node, failure, redirectCount < MAX_HINT_COUNT);
        if (!isRedirect && TOKEN_REASONS.has(failure.reason) && this.session.isTokenReplaced(token)) {
          isRedirect = ++tokenCount <= MAX_TOKEN_COUNT;
          // The call can end before its next send, and no node has refused the current token.
          if (isRedirect) lastFailure = failure = { ...failure, reason: Reason.UNAVAILABLE };
        }
        if (!isRedirect && !TRANSIENT_REASONS.has(failure.reason)) throw call.createError(failure);

        const isPaced = redirectCount++ >= MAX_HINT_COUNT || failure.reason === Reason.INTERNAL;
        delayMs = getRetryAfterMs(failure) || (isPaced ? RETRY_DELAY_MS : 0);
        const isRefused = failure.outcome === Outcome.NOT_STORED || call.openSendCount === 0;
        if (!(isRedirect && isRefused && now < attemptDeadline)) {
          attemptCount++;
          attemptDeadline = Math.min(now + delayMs + call.attemptTimeoutMs, deadline);
        }
        if (attemptCount > call.maxAttempts || now + delayMs >= deadline) throw call.createError(failure);
      }
      throw call.createError(call.finalFailure);
    } finally {
      unsubscribe?.();
      this.calls.delete(call);
    }
  }

  /** Returns the append stream of `node`, which is started if there is none. */
  openStream(node: Node): AppendStream {
    let stream = this.streams.get(node);
    if (!stream?.isOpen) {
      const leaders = this.router.listLeaders();
      for (const other of this.streams.values()) {
        if (!leaders.has(other.node)) other.leaveNode(); // Its connection can then become idle.
      }
      stream = new AppendStream(node);
      this.streams.set(node, stream);
    }
    return stream;
  }

  readonly sendAppend = (append: Append, node: Node): Promise<AppendResult> =>
    append.request.bulk
      ? this.uploader.sendAppend(append, node)
      : this.openStream(node).submitAppend(append).waitForResult();

  /** Ends every call with its true outcome, and closes the connections. */
  async close(): Promise<void> {
    this.session.isClosed = true;
    for (const call of this.calls) call.abortCall(CLOSED);
    for (const node of this.router.nodes.values()) node.closeChannels();
    await waitForImmediate(); // An aborted call ends in microtasks.
  }

  /** Applies the failure of `call` at `node` to its route, and reports whether it is a redirect. */
  private updateRoute(call: Call, node: Node | undefined, failure: Failure, followsHint: boolean): boolean {
    if (!call.tenant) {
      if (node && TRANSIENT_REASONS.has(failure.reason)) this.router.skipNode(node);
    } else if (node && ROUTING_REASONS.has(failure.reason)) {
      this.router.applyFailure(call.route, node, failure, followsHint);
    } else if (node && failure.reason === Reason.TIMEOUT) {
      void this.router.startSearch(call.route); // A short attempt ends before a silent node is probed.
    } else if (node && failure.reason === Reason.TENANT_NOT_FOUND) {
      // The cached ID may be that of a deleted tenant whose name is in use again.
      if (call.route.tenantId === call.tenantId) this.router.discardRoute(call.route, node);
      if (!call.isPinned && call.openSendCount === 0) {
        call.tenantId = 0n;
        return true;
      }
    }
    return ROUTING_REASONS.has(failure.reason) || failure.reason === Reason.TENANT_MOVING;
  }
}

/** Sends one attempt of a unary method of LogService. */
export async function sendUnary<Input extends DescMessage, Output extends DescMessage>(
  call: Call,
  node: Node,
  method: Method<Input, Output>,
  request: MessageInitShape<Input>,
): Promise<MessageShape<Output>> {
  const isRead = method.name === LogService.method.read.name || method.name === LogService.method.readStream.name;
  const hasEffect = !isRead && !/^(Lookup|Get|List)/.test(method.name);
  const lane = isRead ? "read" : "main";
  await call.waitFor(node.connectChannel(lane));
  const rpc = node.invokeMethod(lane, method, request, call.getRemainingMs(performance.now()));
  if (hasEffect) call.openSendCount++;
  const response = rpc.response.catch((error: AttemptError) => {
    if (hasEffect) call.recordAnswer(error.failure);
    throw error;
  });
  return call.waitFor(response, (failure) => {
    rpc.cancel();
    return failure;
  });
}

async function delayCall(call: Call, delayMs: number): Promise<void> {
  const expiry = new Deferred();
  const timer = startTimer(expiry.resolve, delayMs);
  await call.waitFor(expiry.promise).finally(() => clearTimeout(timer));
}

function describeTimeout(call: Call, node: Node | undefined, lastFailure: Failure | undefined): Failure {
  const failure = node
    ? createRefusal(Reason.TIMEOUT, `node ${node.address} did not answer in time`)
    : createRefusal(Reason.UNAVAILABLE, `the leader of tenant ${JSON.stringify(call.tenant)} was not reached in time`);
  if (lastFailure) failure.message += EARLIER_FAILURE + lastFailure.message.split(EARLIER_FAILURE).at(-1);
  return failure;
}
