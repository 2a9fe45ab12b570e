import { Lane, queueMs } from "./lane.js";
import { CalltreeError } from "./results.js";
import { lastWoke } from "./wait.js";

/** It is longer than an idle ledger leaves between its blocks, and than a change of leader takes. */
const awayAfterMs = 2500;
/** The time to retry in a refusal of the client's own is how long its backlog will last, within these bounds. */
const leastRetryAfterMs = 500;
const mostRetryAfterMs = 10_000;
/** The validator is told so often of the calls that wait. It is left once some have been late, or have waited on end, for long. */
const reportMs = 100;
const [lateForMs, waitingForMs] = [5000, 25_000];
/** Late calls count against the validator only if it allows no more than this. */
const tinyAllowance = 16;
const leastOpen = { call: 4, query: 1 };

/** Says whose lane a request waits in, and until when, by `performance.now()`. */
export interface Turn {
  member: string;
  by: number;
  /** The call has no patience, but may wait for the turn of its one attempt. */
  once?: boolean;
}

/** What a validator is told of one submitter's calls that wait. */
export interface Report {
  submitter: string;
  waitedMs: number;
  kept: number;
}

/** What a request that has had its turn can do. */
export interface Place {
  /** Notes that a validator was busy. */
  bounce: () => void;
  /** Gives the place up, since the call has been decided. */
  leave: () => void;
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

  #reporting?: NodeJS.Timeout;
  /** When no call was last late, and when none last waited. */
  #timelyAt = 0;
  #clearAt = 0;

  /** @param report Is told of the calls that wait, and whether the validator's allowances starve them, since those may be lies. */
  constructor(
    readonly ledger: string,
    readonly report: (backlogs: Report[], starved: boolean) => void,
  ) {}

  /** How many undecided calls of a submitter the validator last allowed, if it has said. */
  allowance(submitter: string): number | undefined {
    return this.#lanes.get(`call/${submitter}`)?.allowance;
  }

  /** With no allowances, the validator is of a release that states none. */
  allow(allowances: readonly { submitter: string; calls: number }[]): void {
    for (const { submitter, calls } of allowances) this.#lanes.get(`call/${submitter}`)?.allow(calls);
    if (allowances.length === 0) return this.#lanes.forEach((lane) => lane.allow());
    if (this.#reporting) return;
    this.#timelyAt = this.#clearAt = performance.now();
    this.#reporting = setInterval(() => this.#report(), reportMs).unref();
  }

  #report(): void {
    const backlogs: Report[] = [];
    for (const [key, lane] of this.#lanes) {
      const [waitedMs, kept] = [Math.ceil(Math.min(lane.waitedMs, 3_600_000)), lane.takeKept()];
      if (waitedMs === 0 || lane.allowance === undefined || this.#isAway()) continue;
      backlogs.push({ submitter: key.slice("call/".length), waitedMs, kept });
    }
    const now = performance.now();
    if (backlogs.length === 0) this.#clearAt = now;
    if (backlogs.every(({ submitter, waitedMs }) => waitedMs < queueMs || (this.allowance(submitter) ?? 0) > tinyAllowance))
      this.#timelyAt = now;
    const starved = now - this.#timelyAt > lateForMs || now - this.#clearAt > waitingForMs;
    if (starved) this.#timelyAt = this.#clearAt = now;
    if (backlogs.length > 0) return this.report(backlogs, starved);
    if (this.#requests > 0) return;
    clearInterval(this.#reporting);
    this.#reporting = undefined;
  }

  /** Notes that the ledger made a block some time ago. */
  sawBlock(ageMs: number): void {
    this.#aliveAt = Math.max(this.#aliveAt, performance.now() - ageMs);
  }

  readonly #isAway = () => Math.max(this.#aliveAt, lastWoke()) + awayAfterMs < performance.now();

  /** Sends a request when its lane has room. */
  async run<T>(kind: "call" | "query", { member, by, once }: Turn, signal: AbortSignal, send: (place: Place) => Promise<T>) {
    const lane = this.#lanes.get(`${kind}/${member}`) ?? new Lane(leastOpen[kind], this.#isAway);
    this.#lanes.set(`${kind}/${member}`, lane);
    if (this.#requests === 0) this.sawBlock(0);
    if (!(await lane.enter(by, signal, once))) throw this.#unsent(lane);
    let bounced = false;
    const bounce = () => {
      if (!bounced) lane.narrow();
      bounced = true;
    };
    const lapsed = (trouble: string) => (by < performance.now() && this.#isAway() ? this.#unsent(lane, trouble) : undefined);
    let left = false;
    const leave = () => {
      if (!left) lane.leave();
      left = true;
    };
    this.#requests++;
    try {
      return await send({ bounce, leave, lapsed });
    } finally {
      this.#requests--;
      leave();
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
