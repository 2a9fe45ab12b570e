import { setImmediate } from "node:timers/promises";
import type { Report } from "./backlog.js";
import { Connection } from "./connection.js";
import { describe } from "./errors.js";
import type { Allowance, Decline } from "./gen/calltree/v1/api_pb.js";
import type { Outcome } from "./gen/calltree/v1/call_pb.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import * as limits from "./limits.js";
import { Participants } from "./participants.js";
import type { Statement } from "./results.js";
import type { Seen } from "./seen.js";
import type { Trust } from "./trust.js";

/** Silence is counted in ticks, so that a busy event loop is not held against the validator. */
const tickMs = 100;
/** An update is on its way, over a slow link, while each second brings so much more of it. */
const arrivingBytes = 2 << 10;
const arrivingMs = 1000;
/** On a link that a page of a listing or an inbox fills, lost packets stall it for seconds. */
const pageGapMs = 5000;
/** Passing over an acknowledgement costs only time. */
const mostHeads = 64;

export interface Item {
  tag: bigint;
  signed: { case: "call" | "query"; value: Uint8Array };
  /** Its answer is a page, which may have over a megabyte. */
  paged?: boolean;
}

/** Why a line will not answer an item. */
export type Setback = { decline: Decline } | { broken: string };

interface Options {
  trust: Trust;
  ledger: string;
  seen: Seen;
  validator: Validator;
  /** How long the validator may say nothing while it owes an answer. */
  silenceMs: number;
  onStatement: (statement: Statement) => void;
  /** Is given a commit again, once all its participants have applied it. */
  onApplied: (outcome: Outcome, statement: Statement) => void;
  /** Is told the seat that leads, by the validator's word. */
  onLeader: (seat: number) => void;
  onBlock?: (ageMs: number) => void;
  onAllowances?: (allowances: Allowance[]) => void;
  onBreak: (silent: boolean) => void;
}

/** One session with one validator. It batches what is sent, and breaks when the validator hangs up, is silent or lies. */
export class Line {
  readonly #options: Options;
  readonly #connection: Connection;
  readonly #owed = new Map<bigint, (setback: Setback) => void>();
  readonly #hangUp = new AbortController();
  readonly #watchdog: NodeJS.Timeout;
  readonly #queue = new Set<Item>();
  readonly #paged = new Set<bigint>();
  #backlogs: Report[] = [];
  #wake?: () => void;
  #batching = false;
  #hasCalls = false;
  #quietMs = 0;
  /** What had been received at the last whole update, or when more of the next one last arrived. */
  #counted = 0;
  #arrivedAt = -Infinity;
  /** The same time, but it outlasts its update, since what was sent twice of one page holds up the start of the next. */
  #busyAt = -Infinity;
  /** The size of the items that have been settled, and the newest of them. */
  settledBytes = 0;
  #newestSettled = 0n;

  constructor(options: Options) {
    this.#options = options;
    this.#connection = new Connection(options.validator.apiAddress, options.validator.nodeKey);
    this.#watchdog = setInterval(() => this.#tick(), tickMs).unref();
    this.#listen().catch((error: unknown) => this.break(describe(error)));
  }

  /** Sends an item. Its answer comes as a statement; until it is forgotten, a setback comes to the callback. */
  send(item: Item, onSetback: (setback: Setback) => void): void {
    this.#owed.set(item.tag, onSetback);
    this.#hasCalls ||= item.signed.case === "call";
    if (item.paged) this.#paged.add(item.tag);
    this.#queue.add(item);
    this.#wake?.();
  }

  /** Tells the validator of the calls that wait. */
  report(backlogs: Report[]): void {
    this.#backlogs = backlogs;
    this.#wake?.();
  }

  get closed(): boolean {
    return this.#hangUp.signal.aborted;
  }

  /** Whether the validator may have been sent anything. Until then, every item can be taken back. */
  get established(): boolean {
    return this.#connection.established || this.#batching;
  }

  get receiving(): boolean {
    const now = performance.now();
    return now - this.#arrivedAt < arrivingMs || (this.#paged.size > 0 && now - this.#busyAt < pageGapMs);
  }

  /** Takes back an item that has not left yet, so that a slow link is not filled with copies. */
  recall(item: Item): void {
    if (this.#queue.has(item)) this.forget(item);
  }

  /** Notes that an item has had its answer. */
  settle({ tag, signed }: Item): void {
    if (!this.#owed.has(tag)) return;
    this.settledBytes += signed.value.length;
    if (tag > this.#newestSettled) this.#newestSettled = tag;
  }

  /** Reports whether no later item has been answered, so that this one may only be waiting for its turn. */
  isNext({ tag }: Item): boolean {
    return tag > this.#newestSettled;
  }

  forget(item: Item): void {
    this.#owed.delete(item.tag);
    this.#paged.delete(item.tag);
    this.#queue.delete(item);
  }

  close(): void {
    clearInterval(this.#watchdog);
    this.#hangUp.abort();
    this.#connection.close();
    this.#wake?.();
  }

  async #listen(): Promise<never> {
    const { trust, ledger, seen, onStatement, onApplied } = this.#options;
    const participants = new Participants(trust, ledger, onApplied);
    await seen.show(this.#connection, this.#hangUp.signal);
    this.#quietMs = 0;
    let allows = false;
    for await (const update of this.#connection.service.session(this.#batches(), { signal: this.#hangUp.signal })) {
      [this.#quietMs, this.#counted, this.#arrivedAt] = [0, this.#connection.received, -Infinity];
      this.#options.onLeader(update.leader);
      this.#options.onBlock?.(update.excerpts.length > 0 ? 0 : update.blockAgeMs);
      allows ||= update.allowances.length > 0;
      if (update.allowances.length > 0 || (!allows && update.excerpts.length > 0 && this.#hasCalls)) {
        this.#options.onAllowances?.(update.allowances);
      }
      for (const excerpt of update.excerpts) {
        const statements = trust.openFresh(ledger, excerpt);
        if (statements.length > 0) seen.note(excerpt.certificate);
        for (const statement of statements) {
          participants.note(statement);
          onStatement(statement);
        }
      }
      for (const acknowledgement of update.acknowledgements.slice(0, mostHeads)) participants.hear(acknowledgement);
      for (const decline of update.declines) {
        this.#owed.get(decline.tag)?.({ decline });
        this.#owed.delete(decline.tag);
      }
    }
    throw new Error("it hung up");
  }

  async *#batches() {
    const { trust, ledger } = this.#options;
    this.#batching = true;
    while (!this.#hangUp.signal.aborted) {
      if (this.#queue.size === 0) await new Promise<void>((wake) => (this.#wake = wake));
      await setImmediate(); // Whatever else is sent in this turn of the event loop joins the batch.
      const items: Item[] = [];
      let bytes = 0;
      for (const item of this.#queue) {
        this.#queue.delete(item);
        bytes += item.signed.value.length;
        if (items.push(item) === limits.requestItems || bytes >= limits.requestBytes) break;
      }
      const [{ epoch }, cuts, cut] = [trust.validators(ledger), trust.latestCut(ledger)?.number, trust.cutDigest(ledger)];
      const backlogs = this.#backlogs.splice(0);
      if (items.length + backlogs.length > 0)
        yield { items, epoch, cuts, cut, acknowledgements: true, allowances: true, backlogs };
    }
  }

  #tick(): void {
    const { received, lookingUp } = this.#connection;
    if (lookingUp) return;
    if (received - this.#counted >= arrivingBytes) {
      [this.#quietMs, this.#counted] = [0, received];
      this.#arrivedAt = this.#busyAt = performance.now();
    }
    this.#quietMs = this.#owed.size > 0 && !(this.#paged.size > 0 && this.receiving) ? this.#quietMs + tickMs : 0;
    if (this.#quietMs > this.#options.silenceMs) this.break(`it said nothing for ${this.#options.silenceMs} ms`, true);
  }

  /** Hangs up, and tells whoever waits. */
  break(why: string, silent = false): void {
    if (this.#hangUp.signal.aborted) return;
    this.close();
    const { validator, onBreak } = this.#options;
    onBreak(silent);
    const setback = { broken: `${validator.name} at ${validator.apiAddress}: ${why}` };
    for (const onSetback of this.#owed.values()) onSetback(setback);
  }
}
