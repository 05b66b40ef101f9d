/** Promises, timers and abort signals. */

const MAX_TIMER_MS = 2 ** 31 - 1; // Node.js replaces a longer delay by 1 ms.

/** `Promise.withResolvers`, which Node.js 20 lacks. */
export class Deferred<T = void> {
  resolve!: (value: T) => void;
  reject!: (error: unknown) => void;
  readonly promise = new Promise<T>((resolve, reject) => {
    this.resolve = resolve;
    this.reject = reject;
  });
}

/** Starts a timer, unless `delayMs` is beyond the range of timers, which is 24 days. */
export function startTimer(callback: () => void, delayMs: number): NodeJS.Timeout | undefined {
  return delayMs > MAX_TIMER_MS ? undefined : setTimeout(callback, Math.max(Math.ceil(delayMs), 1));
}

/** Returns the first result of `promises`, or undefined after `timeoutMs`. */
export async function waitForFirst<T>(promises: Iterable<Promise<T>>, timeoutMs: number): Promise<T | undefined> {
  const expiry = new Deferred<undefined>();
  const timer = startTimer(() => expiry.resolve(undefined), timeoutMs);
  try {
    return await Promise.race([...promises, expiry.promise]);
  } finally {
    clearTimeout(timer);
  }
}

const callbacksBySignal = new WeakMap<AbortSignal, Set<() => void>>();

function runCallbacks(this: AbortSignal): void {
  for (const callback of callbacksBySignal.get(this) ?? []) callback();
}

/**
 * Calls `callback` once `signal` is aborted, and returns a function that unsubscribes.
 * All calls share one listener, because adding a listener takes linear time, and Node.js warns above 10.
 */
export function subscribeToAbort(signal: AbortSignal, callback: () => void): () => void {
  if (signal.aborted) callback();
  const callbacks = callbacksBySignal.get(signal) ?? new Set();
  callbacksBySignal.set(signal, callbacks.add(callback));
  signal.addEventListener("abort", runCallbacks);
  return () => {
    callbacks.delete(callback);
    if (callbacks.size === 0) signal.removeEventListener("abort", runCallbacks);
  };
}
