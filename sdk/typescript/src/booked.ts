import { setTimeout as sleep } from "node:timers/promises";
import { describe } from "./errors.js";
import { ledgerOf } from "./format.js";
import { Booking } from "./gen/calltree/v1/port_pb.js";
import * as limits from "./limits.js";
import { CalltreeError, type Order, type Outcome, type Statement } from "./results.js";
import type { Signer } from "./signer.js";

/** Questions that come within this time travel in one query. */
const gatherMs = 10;
/** A pause adds at most an eighth to the wait. */
const pausePart = 8;
const longestPauseMs = 500;

/** Asks the port that is named ledger/port after some orders. */
type AskPort = (signer: Signer, port: string, ids: Uint8Array[]) => Promise<Booking[]>;

/** Returns a commit's orders, or throws if they cannot be learnt. */
export type OrdersOf = () => Promise<Order[]>;

/** What its ports have said of a commit. */
export interface Fate {
  orders: Order[];
  booked: boolean;
  /** A split, or why it is not known whether there is one. */
  failure?: { kind: "split" | "unknown"; code: string; reason: string; ledger: string };
}

function splitOf({ port, id }: Order) {
  const lacks = `the outside system behind port ${port} is not known to have booked its order ${id}`;
  const reason = `the call committed, but ${lacks}, and will not without a repair`;
  return { kind: "split", code: "split", reason, ledger: ledgerOf(port) } as const;
}

/** Takes the word of each order's port, or why that is unheard. */
export function fateOf(orders: Order[], words: (Booking | string)[]): Fate {
  const split = orders[words.indexOf(Booking.SPLIT)];
  if (split) return { orders, booked: false, failure: splitOf(split) };
  const unknown = ({ port }: Order, reason: string): Fate => ({
    orders,
    booked: false,
    failure: { kind: "unknown", code: "unavailable", reason, ledger: ledgerOf(port) },
  });
  const doubted = orders[words.indexOf(Booking.DOUBTED)];
  if (doubted) {
    const lost = `the outside system behind port ${doubted.port} has lost payments`;
    return unknown(doubted, `${lost}, and its order ${doubted.id} may be one of them; \`port audit\` says`);
  }
  const place = words.findIndex((word) => typeof word === "string");
  const unheard = orders[place];
  if (!unheard) return { orders, booked: words.every((word) => word === Booking.BOOKED) };
  const silent = `port ${unheard.port} has not said what became of its order`;
  return unknown(unheard, `the call has committed, but ${silent}: ${words[place]}`);
}

interface Round {
  ids: Uint8Array[];
  found: Promise<Booking[]>;
}

/** Waits for orders to be booked, and asks after those of one signer and one port together. */
export class Bookings {
  readonly #ask: AskPort;
  readonly #gathering = new WeakMap<Signer, Map<string, Round>>();

  constructor(ask: AskPort) {
    this.#ask = ask;
  }

  /** Asks once, since a root never hears that an outside system has lost its part of a commit. It does not throw. */
  async fate(signer: Signer, commit: Outcome, ordersOf: OrdersOf, signal: AbortSignal): Promise<Fate> {
    try {
      const orders = await ordersOf();
      const words = orders.map((order) => until(signal, this.#find(signer, order)).then((word) => word ?? "no word", describe));
      return fateOf(orders, await Promise.all(words));
    } catch (cause) {
      const reason = `the call has committed, but ${describe(cause)}`;
      return {
        orders: [],
        booked: false,
        failure: { kind: "unknown", code: "no_detail", reason, ledger: commit.statement.ledger },
      };
    }
  }

  /** Throws only a split or an unknown, since the commit stands whatever becomes of a question about it. */
  async await(signer: Signer, commit: Outcome, ordersOf: OrdersOf, signal: AbortSignal): Promise<void> {
    try {
      const orders = await ordersOf();
      await until(signal, Promise.all(orders.map((order) => this.#follow(signer, commit, order, signal))));
    } catch (cause) {
      if (cause instanceof CalltreeError && cause.kind === "split") throw cause;
      const reason = `the call has committed, but is not known to be booked: ${describe(cause)}`;
      throw new CalltreeError("unknown", "pending", reason, { outcome: commit, cause });
    }
  }

  async #follow(signer: Signer, outcome: Outcome, order: Order, signal: AbortSignal): Promise<void> {
    for (const began = performance.now(); ;) {
      const found = await this.#find(signer, order).catch(pendingIfRefused);
      if (found === Booking.BOOKED) return;
      if (found === Booking.SPLIT) {
        const { kind, code, reason, ledger } = splitOf(order);
        throw new CalltreeError(kind, code, reason, { ledger, outcome });
      }
      await sleep(Math.min((performance.now() - began) / pausePart, longestPauseMs), undefined, { signal });
    }
  }

  async #find(signer: Signer, { port, id }: Order): Promise<Booking | undefined> {
    const rounds = this.#gathering.get(signer) ?? new Map<string, Round>();
    this.#gathering.set(signer, rounds);
    let round = rounds.get(port);
    if (!round || round.ids.length === limits.queryItems) {
      const ids: Uint8Array[] = [];
      const found = sleep(gatherMs).then(() => {
        if (rounds.get(port)?.ids === ids) rounds.delete(port);
        return this.#ask(signer, port, ids);
      });
      round = { ids, found };
      rounds.set(port, round);
    }
    const place = round.ids.push(Buffer.from(id, "hex")) - 1;
    return (await round.found)[place];
  }
}

/** The wait outlasts an outage of the port's ledger. */
function pendingIfRefused(error: unknown): Booking {
  if (error instanceof CalltreeError && (error.code === "unavailable" || error.code === "overloaded")) return Booking.PENDING;
  throw error;
}

function until<T>(signal: AbortSignal, work: Promise<T>): Promise<T> {
  const ended = new Promise<never>((_, reject) => {
    if (signal.aborted) reject(signal.reason as Error);
    signal.addEventListener("abort", () => reject(signal.reason as Error));
  });
  return Promise.race([work, ended]);
}

/** Looks for the whole of a brief commit in the root's history from the block that decided it. */
export async function wholeOf(brief: Outcome, history: AsyncIterable<Statement>): Promise<Outcome | undefined> {
  for await (const { height, outcome } of history) {
    if (height > brief.height) break;
    const same = outcome?.id === brief.id && outcome.signers[0] === brief.signers[0];
    if (same && outcome.status === "committed" && !outcome.brief) return outcome;
  }
  return undefined;
}
