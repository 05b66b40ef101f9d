/** A first-in, first-out queue. `Array.prototype.shift` takes linear time on a large array. */
export class Queue<T> {
  private incoming: T[] = [];
  /** In reverse order. */
  private outgoing: T[] = [];

  get length(): number {
    return this.incoming.length + this.outgoing.length;
  }

  push(item: T): void {
    this.incoming.push(item);
  }

  shift(): T | undefined {
    if (this.outgoing.length === 0) [this.outgoing, this.incoming] = [this.incoming.reverse(), this.outgoing];
    return this.outgoing.pop();
  }

  takeAll(): T[] {
    return Array.from({ length: this.length }, () => this.shift() as T);
  }
}
