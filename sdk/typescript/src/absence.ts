import { setTimeout as sleep } from "node:timers/promises";
import { healths } from "./observer.js";
import { CalltreeError } from "./results.js";
import { sizeOf } from "./size.js";
import type { Trust } from "./trust.js";

/** A ledger's validators are asked how they are once it has certified nothing for a time, with so many calls under way. */
const pile = 64;
const doubtAfterMs = 2000;
const doubtGapMs = 500;

/**
 * Notices that a root has stopped. A call that has left may run at any time, so all those that were sent in an outage would run
 * when it is over, long past their patience. Further calls therefore wait unsent.
 *
 * Silence alone does not show it, since all the trees under way may be waiting for another ledger, and calls that do not need
 * that one must go on. So it also takes that no honest validator is known to be ready. The backlog sees it sooner, but only by
 * the age of the last block, which validators of format 6 do not state.
 */
export class Absence {
  #underWay = 0;
  #piledAt = 0;
  #stalled = Promise.resolve(false);
  #askAt = 0;
  #heardAt = 0;

  constructor(
    private readonly trust: Trust,
    private readonly ledger: string,
  ) {}

  /** Notes that the ledger has certified something. */
  end(): void {
    this.#heardAt = performance.now();
  }

  /** Runs a call unless the ledger is absent until a time, by `performance.now()`. */
  async admit<T>(run: () => Promise<T>, until: number, signal: AbortSignal): Promise<T> {
    while (this.#doubted() && (await this.#isStalled()) && this.#doubted()) {
      if (signal.aborted || performance.now() + doubtGapMs > until) {
        const reason = "the ledger is making no blocks, so the call was not sent";
        throw new CalltreeError("refused", "unavailable", reason, { ledger: this.ledger, retryAfterMs: doubtGapMs });
      }
      await sleep(doubtGapMs);
    }
    if (++this.#underWay === pile) this.#piledAt = performance.now();
    return run().finally(() => this.#underWay--);
  }

  #doubted(): boolean {
    return this.#underWay >= pile && performance.now() - Math.max(this.#piledAt, this.#heardAt) > doubtAfterMs;
  }

  #isStalled(): Promise<boolean> {
    if (performance.now() >= this.#askAt) {
      const set = this.trust.validators(this.ledger);
      const { quorum, witnesses } = sizeOf(set);
      this.#askAt = Infinity;
      this.#stalled = healths(set.validators, quorum).then((heard) => {
        this.#askAt = performance.now() + doubtGapMs;
        return heard.filter(({ ready }) => ready).length < witnesses;
      });
    }
    return this.#stalled;
  }
}
