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

  /** Throws only a split or an unknown, since the commit stands whatever becomes of a question about it. */
  async await(signer: Signer, commit: Outcome, history: () => AsyncIterable<Statement>, signal: AbortSignal): Promise<void> {
    try {
      const { orders } = commit.brief ? await wholeOf(commit, history()) : commit;
      const ended = new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason as Error)));
      await Promise.race([Promise.all(orders.map((order) => this.#follow(signer, commit, order, signal))), ended]);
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
        const lacks = `the outside system behind port ${order.port} is not known to have booked its order ${order.id}`;
        const reason = `the call committed, but ${lacks}, and will not without a repair`;
        throw new CalltreeError("split", "split", reason, { ledger: ledgerOf(order.port), outcome });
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

/** Takes the root's history from the block that decided a brief outcome. */
async function wholeOf(brief: Outcome, history: AsyncIterable<Statement>): Promise<Outcome> {
  for await (const { height, outcome } of history) {
    if (height > brief.height) break;
    const same = outcome?.id === brief.id && outcome.signers[0] === brief.signers[0];
    if (same && outcome.status === "committed" && !outcome.brief) return outcome;
  }
  throw new Error(`block ${brief.height}, which names its orders, could not be read`);
}
