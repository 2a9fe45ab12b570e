import * as limits from "./limits.js";
import { longestTimerMs } from "./wait.js";

/** A window grows by an eighth each round trip, and doubles once there has been no setback for so long. */
const calmMs = 1000;
/** Where setbacks have gone on for longer, so must the calm, within these. Over slow links, each would otherwise bring the next. */
const [calmTrips, longestCalmMs] = [4, 4000];
/** A backlog is growing if the lane has more requests than ever, by a share of its rate, for some seconds in a row. */
const [growingBy, growingFor] = [0.03, 2];
/** A lane's rate is its best count of answers in one second, which fades by so much in each. */
const rateFade = 7 / 8;

/**
 * Limits one member's unanswered calls, or queries, on one ledger, much as TCP limits packets. The others wait unsent, so that
 * giving up on one is a plain refusal.
 *
 * They go oldest first while all of them can be sent in time. When there are more than that, some will be refused in any order,
 * and that one would make each of the others wait for all of its patience. So a lane that is overrun sends its newest first.
 * So does one whose backlog goes on growing while the ledger answers. A sender that keeps a fixed number under way has no such
 * backlog, and its oldest would starve.
 */
export class Lane {
  #open = 0;
  #size = limits.openRequests;
  /** Setbacks have come from #troubledAt until #narrowedAt. */
  #troubledAt = 0;
  #narrowedAt = -Infinity;
  #calmAt = -Infinity;
  /** Those that wait are numbered from #first to #last, with gaps where some have given up. */
  readonly #held = new Map<number, (admitted: boolean) => void>();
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

  get #hasRoom(): boolean {
    return this.#open + 1 <= (this.isAway() ? this.least : this.#size);
  }

  /** Takes a place in the window, and returns false if there is none by a time or before the signal. */
  async enter(by: number, signal: AbortSignal): Promise<boolean> {
    const now = performance.now();
    if (this.#held.size === 0 && this.#hasRoom) {
      this.#open++;
      return true;
    }
    if (by <= now || signal.aborted) return false;
    if (this.#held.size === 0) {
      this.#overrunUntil = -Infinity;
      this.#growth = { most: this.#open, seconds: 0, sampledAt: now };
    } else if (this.#sampleGrowth(now) || now + this.delayMs > by) {
      this.#overrunUntil = Math.max(this.#overrunUntil, by);
    }
    return new Promise((resolve) => {
      const number = ++this.#last;
      const giveUp = () => end(false);
      const timer = by - now < longestTimerMs ? setTimeout(giveUp, by - now) : undefined;
      const end = (admitted: boolean) => {
        clearTimeout(timer);
        signal.removeEventListener("abort", giveUp);
        this.#held.delete(number);
        resolve(admitted);
      };
      signal.addEventListener("abort", giveUp);
      this.#held.set(number, end);
    });
  }

  /** Reports once a second that the backlog is growing. */
  #sampleGrowth(now: number): boolean {
    const { most, seconds, sampledAt } = this.#growth;
    if (now - sampledAt < 1000) return false;
    const requests = this.#open + this.#held.size;
    const grew = requests - most > growingBy * this.#rate + 1 && now - this.#answeredAt < 500;
    this.#growth = { most: Math.max(most, requests), seconds: grew ? seconds + 1 : 0, sampledAt: now };
    return this.#growth.seconds >= growingFor;
  }

  /** Notes that a validator had no room for one more of the open requests. */
  narrow(): void {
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
    while (this.#held.size > 0 && this.#hasRoom) {
      const admit = this.#held.get(now < this.#overrunUntil ? this.#last-- : this.#first++);
      if (!admit) continue;
      this.#open++;
      admit(true);
    }
  }
}
