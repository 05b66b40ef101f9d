import { Deferred, startTimer } from "./async.js";
import type { Call } from "./call.js";

/** A semaphore for the attempts of calls, in order of arrival. Its limit can change. */
export class Slots {
  usedCount = 0;
  private readonly waiters = new Set<Deferred>();

  constructor(public limit: number) {}

  /** Takes a slot, or returns false after `timeoutMs`. An abort of the attempt throws an `AttemptError`. */
  async acquire(call: Call, timeoutMs = Infinity): Promise<boolean> {
    if (this.waiters.size === 0 && this.usedCount < this.limit) {
      this.usedCount++;
      return true;
    }
    const turn = new Deferred();
    this.waiters.add(turn);
    const timer = startTimer(turn.resolve, timeoutMs);
    try {
      await call.waitFor(turn.promise);
      return !this.waiters.delete(turn);
    } catch (error) {
      if (!this.waiters.delete(turn)) this.release();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  release(): void {
    this.usedCount--;
    for (const turn of this.waiters) {
      if (this.usedCount >= this.limit) break;
      this.usedCount++;
      this.waiters.delete(turn);
      turn.resolve();
    }
  }
}
