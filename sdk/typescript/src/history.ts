import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { Connection } from "./connection.js";
import { ascending, foreignCursor, heightOf, parseCursor, type Place, placeOf, positionOf } from "./cursor.js";
import { describe } from "./errors.js";
import { decode, hex } from "./format.js";
import { type Excerpt, type HistoryRequest, HistoryRequestSchema } from "./gen/calltree/v1/api_pb.js";
import { HeaderSchema } from "./gen/calltree/v1/block_pb.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import * as limits from "./limits.js";
import { signPermit } from "./permit.js";
import { ask, type Asker } from "./query.js";
import { CalltreeError, type Statement } from "./results.js";

const pageWaitMs = 5000;
/** How long more pages are awaited once there are enough, in case a liar's is short. */
const graceMs = 30;
const pauseMs = 200;
/** The least time between two stretches of a follower that has caught up. It lets a busy ledger be followed cheaply. */
const followGapMs = 400;
const patienceMs = 10_000;

/** What the validators said of the stretch that begins at one place. */
interface Round {
  /** The union of their pages, and where each page ends. */
  entries: Map<Place, Statement>;
  ends: Place[];
  /** The oldest heights of those that have not kept it. */
  pruned: bigint[];
  denials: string[];
  /** How many have another block than the cursor names, and how many have not executed the one before it. */
  unlike: number;
  behind: number;
  /** Some page ended before its validator's newest block. */
  more?: boolean;
  trouble?: string;
}

/**
 * Reads a member's history. A certificate cannot show that nothing was left out, so every stretch is the union of what at
 * least three validators say that it holds.
 */
export class History {
  readonly #connections = new Map<string, Connection>();
  #place: Place;
  #mark: Uint8Array;
  /** Set while the place may still move up to what the validators keep. */
  #anywhere: boolean;

  constructor(
    private readonly asker: Asker,
    private readonly everyone: boolean,
    cursor = "0",
  ) {
    [this.#place, this.#mark] = parseCursor(cursor);
    this.#anywhere = this.#place === 0n;
  }

  /** Yields the entries below a height, or with no height for ever. */
  async *read(height?: bigint): AsyncGenerator<Statement, void> {
    const { courier, signal } = this.asker;
    const unavailable = (reason: string) => new CalltreeError("refused", "unavailable", reason, { ledger: courier.ledger });
    try {
      const present = height ?? (await this.#present());
      if (heightOf(this.#place) > present) throw this.#foreign(`it is ahead of the ledger, which is at height ${present}`);
      const goesOn = () => height === undefined || heightOf(this.#place) < height || this.#mark.length > 0;
      for (let progressAt = performance.now(); goesOn();) {
        if (signal.aborted) throw unavailable(describe(signal.reason));
        const from = this.#place;
        const began = performance.now();
        const round = await this.#poll();
        yield* this.#advance(round);
        if (this.#place !== from) {
          progressAt = performance.now();
          const caughtUp = height === undefined && !round.more && heightOf(this.#place) >= present;
          if (caughtUp) await sleep(Math.max(0, began + followGapMs - progressAt));
          continue;
        }
        if (height !== undefined && performance.now() - progressAt > patienceMs) {
          throw unavailable(round.trouble ?? "the ledger has not answered");
        }
        if (round.trouble) courier.discovery.prompt();
        await sleep(pauseMs);
      }
    } finally {
      for (const connection of this.#connections.values()) connection.close();
    }
  }

  /** Waits out any outage for an answer, which shows with a certificate how far the ledger has come. */
  async #present(): Promise<bigint> {
    for (;;) {
      try {
        const signal = AbortSignal.any([this.asker.signal, AbortSignal.timeout(patienceMs)]);
        return (await ask({ ...this.asker, signal }, {})).statement.height;
      } catch (error) {
        if (this.asker.signal.aborted || !(error instanceof CalltreeError) || error.kind === "rejected") throw error;
        await sleep(pauseMs);
      }
    }
  }

  #foreign(why: string): CalltreeError {
    return foreignCursor(this.asker.courier.ledger, why);
  }

  #advance({ entries, ends, pruned, denials, unlike, behind }: Round): Statement[] {
    const { ledger } = this.asker.courier;
    const from = this.#place;
    const next = ends.sort(ascending).at(-limits.witnesses);
    if (next !== undefined) {
      [this.#place, this.#mark, this.#anywhere] = [next, new Uint8Array(), false];
      return [...entries]
        .filter(([place, entry]) => place < next && this.#belongs(entry))
        .sort(([a], [b]) => ascending(a, b))
        .map(([, entry]) => entry);
    }
    const denial = denials.at(limits.witnesses - 1);
    if (denial !== undefined) throw new CalltreeError("rejected", "unauthorized", denial, { ledger });
    if (unlike >= limits.witnesses) throw this.#foreign("the ledger has another block at that height");
    if (behind >= limits.quorum) throw this.#foreign("it is ahead of the ledger");
    // Two more say as much or more, so this is no higher than an honest validator's.
    const oldest = pruned.sort(ascending).slice(0, limits.quorum).at(-limits.witnesses);
    if (oldest !== undefined && this.#anywhere) {
      this.#place = placeOf({ height: oldest, index: 0 });
    } else if (oldest !== undefined && pruned.length + ends.length >= limits.quorum) {
      const reason = `history at height ${heightOf(from)} is gone; it now begins at height ${oldest}`;
      throw new CalltreeError("rejected", "pruned", reason, { ledger });
    }
    return [];
  }

  async #poll(): Promise<Round> {
    const { trust, ledger } = this.asker.courier;
    const request = await this.#request();
    const round: Round = { entries: new Map(), ends: [], pruned: [], denials: [], unlike: 0, behind: 0 };
    const over = new AbortController();
    const end = () => over.abort();
    const timers = [setTimeout(end, 2 * pageWaitMs)];
    this.asker.signal.addEventListener("abort", end);
    await Promise.all(
      trust.validators(ledger).validators.map(async (validator) => {
        await this.#fetch(validator, request, round, over.signal);
        const agreed = Math.max(round.ends.length, round.denials.length, round.unlike);
        if (agreed >= limits.witnesses || round.pruned.length >= limits.quorum) {
          timers.push(setTimeout(end, graceMs));
        }
      }),
    );
    this.asker.signal.removeEventListener("abort", end);
    timers.forEach(clearTimeout);
    return round;
  }

  async #request(): Promise<HistoryRequest> {
    const { trust, ledger } = this.asker.courier;
    return create(HistoryRequestSchema, {
      permit: await signPermit(this.asker, "History"),
      from: positionOf(this.#place),
      epoch: trust.validators(ledger).epoch,
      waitMs: pageWaitMs,
      everyone: this.everyone,
      mark: this.#mark,
      asParty: true,
    });
  }

  async #fetch(validator: Validator, request: HistoryRequest, round: Round, signal: AbortSignal): Promise<void> {
    const key = hex(validator.nodeKey);
    const connection = this.#connections.get(key) ?? new Connection(validator.apiAddress, validator.nodeKey);
    this.#connections.set(key, connection);
    try {
      const { excerpts, next, oldest, more } = await connection.service.history(request, { signal });
      if (next && placeOf(next) > this.#place) {
        for (const excerpt of excerpts) {
          this.#add(excerpt, round.entries);
          // A page may hold thousands of certificates. The other pages, and the program, go on meanwhile.
          await setImmediate();
          if (this.asker.signal.aborted) return;
        }
        round.ends.push(placeOf(next));
        if (more) round.more = true;
      } else if (oldest > heightOf(this.#place)) {
        round.pruned.push(oldest);
      }
    } catch (error) {
      const { code, rawMessage } = ConnectError.from(error);
      if (signal.aborted && round.ends.length >= limits.witnesses) return; // It was only not needed.
      round.trouble = `${validator.name} at ${validator.apiAddress}: ${rawMessage}`;
      if (code === Code.Unauthenticated || code === Code.PermissionDenied) round.denials.push(round.trouble);
      if (code === Code.FailedPrecondition) round.unlike++;
      if (code === Code.OutOfRange) round.behind++;
      connection.close();
      this.#connections.delete(key);
    }
  }

  /** Checks only what was asked for, and no other validator has proved already. */
  #add(excerpt: Excerpt, entries: Map<Place, Statement>): void {
    const { trust, ledger } = this.asker.courier;
    const { height } = decode("header", HeaderSchema, excerpt.certificate?.header ?? new Uint8Array());
    const proofs = excerpt.proofs.filter(({ index }) => {
      const place = placeOf({ height, index });
      return place >= this.#place && !entries.has(place);
    });
    if (proofs.length === 0) return;
    for (const entry of trust.open(ledger, { ...excerpt, proofs })) entries.set(placeOf(entry), entry);
  }

  #belongs({ leaf }: Statement): boolean {
    if (leaf.case !== "event" && (leaf.case !== "outcome" || leaf.value.repeated)) return false;
    const parties = leaf.case === "event" ? leaf.value.parties : [];
    if (parties.length > 0) return !this.everyone && parties.includes(this.asker.signer.name);
    return this.everyone || leaf.value.signers.includes(this.asker.signer.name);
  }
}
