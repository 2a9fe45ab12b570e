import * as limits from "./limits.js";
import { longestTimerMs } from "./wait.js";

/** A window grows by an eighth each round trip, and doubles once there has been no setback for so long. */
const calmMs = 1000;
/** Where setbacks have gone on for longer, so must the calm, within these. Over slow links, each would otherwise bring the next. */
const [calmTrips, longestCalmMs] = [4, 4000];
/** A backlog is growing if the lane has more requests than ever, by a share of its rate, for some seconds in a row. */
const [growingBy, growingFor] = [0.03, 2];
/** A call can wait so long for room and still be applied within five seconds. Once some could not, others wait only briefly. */
export const queueMs = 4000;
const shortQueueMs = 250;
/** A lane's rate is its best count of answers in one second, which fades by so much in each. */
const rateFade = 7 / 8;

/**
 * Limits one member's unanswered calls, or queries, on one ledger. The others wait unsent, so that giving up on one is a plain
 * refusal. The validator says how many calls it allows. For queries, and with a validator of an earlier release, the lane finds
 * that out much as TCP does.
 *
 * They go oldest first for as long as the oldest can still be on time. Past that, this order would make each of them late. So the
 * lane is then overrun, and sends its newest first, if its backlog goes on growing or cannot all be sent within its patience. A
 * sender that keeps a fixed number under way has no such backlog, and its oldest would starve. Whatever room is left by the
 * requests that can be on time goes to the oldest, which would be the next to be refused.
 */
export class Lane {
  #open = 0;
  #size = limits.openRequests;
  #allowance?: number;
  /** How many more requests have come than have left, since the last report. */
  #kept = 0;
  /** When a request with no patience was last refused for a queue that was too long. */
  #shedAt = -Infinity;
  /** Setbacks have come from #troubledAt until #narrowedAt. */
  #troubledAt = 0;
  #narrowedAt = -Infinity;
  #calmAt = -Infinity;
  /** Those that wait are numbered from #first to #last, with gaps where some have given up. */
  readonly #held = new Map<number, { since: number; once: boolean; end: (admitted: boolean) => void }>();
  #first = 0;
  #last = -1;
  #overrunUntil = -Infinity;
  #rate = 0;
  #answers = 0;
  #countedAt = -Infinity;
  #answeredAt = -Infinity;
  #growth = { most: 0, seconds: 0, sampledAt: -Infinity };

  /**
   * @param least The narrowest that the window gets.
   * @param isAway Reports whether the ledger is making no blocks. Only so few are then sent, which find out when it is back.
   */
  constructor(
    readonly least: number,
    readonly isAway: () => boolean,
  ) {}

  /** How long it would take to send all that waits, or 0 if that is not known. */
  get delayMs(): number {
    return this.#rate < 1 ? 0 : (1000 * this.#held.size) / this.#rate;
  }

  /** How many calls the validator last allowed, if it has said. */
  get allowance(): number | undefined {
    return this.#allowance;
  }

  /** How long the oldest request has waited for room, or would have if none were shed. */
  get waitedMs(): number {
    const now = performance.now();
    while (this.#first <= this.#last && !this.#held.has(this.#first)) this.#first++;
    return Math.max(now - (this.#held.get(this.#first)?.since ?? now), this.#sheds(now) ? queueMs : 0);
  }

  /** Returns how many more requests have come than have left since it was last asked. */
  takeKept(): number {
    const kept = this.#kept;
    this.#kept = 0;
    return kept;
  }

  /** Takes a validator's word, or its lack from one of an earlier release. */
  allow(requests?: number): void {
    this.#allowance = requests === undefined ? undefined : Math.max(requests, this.least);
    this.#release(performance.now());
  }

  #sheds(now: number): boolean {
    return now - this.#shedAt < calmMs;
  }

  get #hasRoom(): boolean {
    return this.#open + 1 <= (this.isAway() ? this.least : Math.min(this.#size, this.#allowance ?? Infinity));
  }

  /**
   * Takes a place in the window, and returns false if there is none by a time or before the signal.
   *
   * @param once The request has no patience, but may wait for its one turn while it can still be on time.
   */
  async enter(by: number, signal: AbortSignal, once = false): Promise<boolean> {
    const now = performance.now();
    if (this.#held.size === 0 && this.#hasRoom) {
      this.#open++;
      return true;
    }
    this.#kept++;
    this.#shedIfSwamped(now);
    if (once && this.#allowance !== undefined && !this.isAway()) by = now + (this.#sheds(now) ? shortQueueMs : queueMs);
    if (by <= now || signal.aborted) return false;
    if (this.#held.size === 0) {
      this.#overrunUntil = -Infinity;
      this.#growth = { most: this.#open, seconds: 0, sampledAt: now };
    } else if (
      !once &&
      (this.#sampleGrowth(now) || now + this.delayMs > by) &&
      this.waitedMs >= Math.min(queueMs, (by - now) / 2)
    ) {
      this.#overrunUntil = Math.max(this.#overrunUntil, by);
    }
    return new Promise((resolve) => {
      const number = ++this.#last;
      const giveUp = () => end(false);
      const timer = by - now < longestTimerMs ? setTimeout(once ? () => this.#shed(giveUp) : giveUp, by - now) : undefined;
      const end = (admitted: boolean) => {
        clearTimeout(timer);
        signal.removeEventListener("abort", giveUp);
        this.#held.delete(number);
        resolve(admitted);
      };
      signal.addEventListener("abort", giveUp);
      this.#held.set(number, { since: now, once, end });
    });
  }

  /** Refuses a request that has waited for as long as the queue allows. The first takes all of its kind with it. */
  #shed(giveUp: () => void): void {
    giveUp();
    if (this.isAway()) return;
    const now = performance.now();
    if (!this.#sheds(now)) for (const { once, end } of this.#held.values()) if (once) end(false);
    this.#shedAt = now;
  }

  /**
   * Sheds sooner if a request that joins the queue cannot be on time, and the oldest soon cannot. The rate may yet double early in
   * a surge, so the queue must then be twice as long.
   */
  #shedIfSwamped(now: number): void {
    if (this.delayMs <= queueMs || this.#sheds(now) || this.isAway()) return;
    if (this.waitedMs < queueMs * (this.delayMs > 2 * queueMs ? 1 / 2 : 3 / 4)) return;
    const oldest = this.#held.get(this.#first);
    if (oldest?.once) this.#shed(() => oldest.end(false));
  }

  /** Reports once a second that the backlog is growing. */
  #sampleGrowth(now: number): boolean {
    const requests = this.#open + this.#held.size;
    // Requests lapse in a lane that is overrun, so the backlog can be short of its peak although it would grow.
    if (now < this.#overrunUntil) this.#growth.most = Math.min(this.#growth.most, requests);
    const { most, seconds, sampledAt } = this.#growth;
    if (now - sampledAt < 1000) return false;
    const grew = requests - most > growingBy * this.#rate + 1 && now - this.#answeredAt < 500;
    this.#growth = { most: Math.max(most, requests), seconds: grew ? seconds + 1 : 0, sampledAt: now };
    return this.#growth.seconds >= growingFor;
  }

  /** Notes that a validator had no room for one more of the open requests. */
  narrow(): void {
    if (this.#allowance !== undefined) {
      this.#allowance = Math.max(Math.min(this.#allowance, this.#open) - 1, this.least);
      return;
    }
    this.#size = Math.max(Math.min(this.#size, this.#open) - 1, this.least);
    const now = performance.now();
    if (now - this.#narrowedAt > 2 * longestCalmMs) this.#troubledAt = now;
    this.#narrowedAt = now;
    const tripMs = (1000 * this.#open) / Math.max(this.#rate, 1);
    this.#calmAt = now + Math.max(Math.min(now - this.#troubledAt, calmTrips * tripMs, longestCalmMs), calmMs);
  }

  /** Gives a place back. */
  leave(): void {
    const now = performance.now();
    this.#open--;
    this.#size = Math.min(this.#size + (now > this.#calmAt ? 1 : 1 / 8), limits.openRequests);
    if (now - this.#countedAt >= 1000) {
      [this.#rate, this.#answers, this.#countedAt] = [Math.max(this.#answers, this.#rate * rateFade), 0, now];
    }
    this.#answers++;
    this.#answeredAt = now;
    this.#release(now);
  }

  #release(now: number): void {
    this.#shedIfSwamped(now);
    while (this.#held.size > 0 && this.#hasRoom) {
      const timely = now - (this.#held.get(this.#last)?.since ?? now) < queueMs;
      const next = this.#held.get(timely && (now < this.#overrunUntil || this.#sheds(now)) ? this.#last-- : this.#first++);
      if (!next) continue;
      this.#open++;
      this.#kept--;
      next.end(true);
    }
  }
}
