import { Lane } from "./lane.js";
import { CalltreeError } from "./results.js";
import { lastWoke } from "./wait.js";

/** It is longer than an idle ledger leaves between its blocks, and than a change of leader takes. */
const awayAfterMs = 2500;
/** The time to retry in a refusal of the client's own is how long its backlog will last, within these bounds. */
const leastRetryAfterMs = 500;
const mostRetryAfterMs = 10_000;
const leastOpen = { call: 4, query: 1 };

/** Says whose lane a request waits in, and until when, by `performance.now()`. */
export interface Turn {
  member: string;
  by: number;
}

/** What a request that has had its turn can do. */
export interface Place {
  /** Notes that a validator was busy. */
  bounce: () => void;
  /** Returns the refusal that is due if no validator can have seen the request. */
  lapsed: (trouble: string) => CalltreeError | undefined;
}

/**
 * A call that has been sent must be followed to its outcome, however long that takes. So a client sends no more than the ledger
 * will take soon, and nothing much to a ledger that is away. The rest wait here, and end when their patience does.
 */
export class Backlog {
  readonly #lanes = new Map<string, Lane>();
  #requests = 0;
  /** When the ledger last made a block, by any validator's word, or else when the wait for one began. */
  #aliveAt = 0;

  constructor(readonly ledger: string) {}

  /** Notes that the ledger made a block some time ago. */
  sawBlock(ageMs: number): void {
    this.#aliveAt = Math.max(this.#aliveAt, performance.now() - ageMs);
  }

  readonly #isAway = () => Math.max(this.#aliveAt, lastWoke()) + awayAfterMs < performance.now();

  /** Sends a request when its lane has room. */
  async run<T>(kind: "call" | "query", { member, by }: Turn, signal: AbortSignal, send: (place: Place) => Promise<T>) {
    const lane = this.#lanes.get(`${kind}/${member}`) ?? new Lane(leastOpen[kind], this.#isAway);
    this.#lanes.set(`${kind}/${member}`, lane);
    if (this.#requests === 0) this.sawBlock(0);
    if (!(await lane.enter(by, signal))) throw this.#unsent(lane);
    let bounced = false;
    const bounce = () => {
      if (!bounced) lane.narrow();
      bounced = true;
    };
    const lapsed = (trouble: string) => (by < performance.now() && this.#isAway() ? this.#unsent(lane, trouble) : undefined);
    this.#requests++;
    try {
      return await send({ bounce, lapsed });
    } finally {
      this.#requests--;
      lane.leave();
    }
  }

  #unsent(lane: Lane, trouble?: string): CalltreeError {
    const away = this.#isAway();
    const reason = `the ledger ${away ? "cannot be reached or is making no blocks" : "is busy"}, so the request was not sent`;
    const retryAfterMs = Math.round(Math.min(Math.max(away ? 0 : lane.delayMs, leastRetryAfterMs), mostRetryAfterMs));
    const details = { ledger: this.ledger, retryAfterMs };
    return new CalltreeError("refused", away ? "unavailable" : "overloaded", trouble ? `${reason}; ${trouble}` : reason, details);
  }
}
