import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { Connection } from "./connection.js";
import { ascending, foreignCursor, heightOf, markOf, parseCursor, type Place, placeOf, positionOf } from "./cursor.js";
import { describe } from "./errors.js";
import { Feeds } from "./feeds.js";
import { decode, hex, same } from "./format.js";
import { type Excerpt, type HistoryRequest, HistoryRequestSchema } from "./gen/calltree/v1/api_pb.js";
import { HeaderSchema } from "./gen/calltree/v1/block_pb.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import * as limits from "./limits.js";
import { signPermit } from "./permit.js";
import { ask, type Asker } from "./query.js";
import { CalltreeError, type Statement } from "./results.js";
import { Sources } from "./sources.js";
import { staleness, within } from "./wait.js";

const pageWaitMs = 5000;
/** How long more pages are awaited once there are enough, in case a liar's is short. */
const graceMs = 30;
/** The same once five have pruned. Without the other two, quick liars could make a reader skip one block at a time. */
const prunedGraceMs = 1000;
const pauseMs = 200;
/** The least time between two stretches of a follower that has caught up. It lets a busy ledger be followed cheaply. */
const followGapMs = 400;
const patienceMs = 10_000;
/** A page has a fixed time to arrive, or a liar could hold a reader by sending slowly. So its size is fitted to the link. */
const pollMs = 2 * pageWaitMs;
const pageBytes = { least: 4 << 10, first: 64 << 10, most: 2 << 20 };

/** It is less time than a ledger takes to be stopped, restored and run past its old height. */
const lapseMs = 6000;
/** It bounds what a reader with no entries searches again. */
const markEveryMs = 10_000;
const markWaitMs = 5000;

/** What the validators said of the stretch that begins at one place. */
interface Round {
  /** The union of their pages, and where each page ends. */
  entries: Map<Place, Statement>;
  ends: Place[];
  /** The validators that gave those pages. */
  senders: Validator[];
  /** The oldest heights of those that have not kept it. */
  pruned: bigint[];
  denials: string[];
  /** How many have another block than the cursor names, and how many have not executed the one before it. */
  unlike: number;
  behind: number;
  /** Some page ended before its validator's newest block. */
  more?: boolean;
  trouble?: string;
  /** It may have failed only because its permit was stale, or its pages too large. */
  again?: boolean;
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
  #pageBytes = pageBytes.first;
  /** The newest marked place, after which no entry has been yielded. */
  #foothold: { place: Place; mark: Uint8Array; anywhere: boolean };
  #footholdAt = Date.now();
  /** When the last request began, or zero if it failed. */
  #askedAt = 0;

  constructor(
    private readonly asker: Asker,
    private readonly everyone: boolean,
    cursor = "0",
  ) {
    [this.#place, this.#mark] = parseCursor(cursor);
    this.#anywhere = this.#place === 0n;
    this.#foothold = { place: this.#place, mark: this.#mark, anywhere: this.#anywhere };
  }

  /** Yields the entries below a height, or with no height for ever. */
  async *read(height?: bigint): AsyncGenerator<Statement, void> {
    const { courier, signal } = this.asker;
    const unavailable = (reason: string) => new CalltreeError("refused", "unavailable", reason, { ledger: courier.ledger });
    try {
      const present = height ?? (await this.#present());
      if (heightOf(this.#place) > present) throw this.#foreign(`it is ahead of the ledger, which is at height ${present}`);
      const goesOn = () => height === undefined || heightOf(this.#place) < height || this.#mark.length > 0;
      for (let furthest = this.#place, progressAt = performance.now(); goesOn();) {
        if (signal.aborted) throw unavailable(describe(signal.reason));
        this.#resume();
        const from = this.#place;
        const began = performance.now();
        const round = await this.#poll();
        const entries = this.#advance(round);
        if (this.#place === from) this.#askedAt = 0;
        else await this.#keepFoothold(entries);
        yield* entries;
        if (this.#place !== from) {
          if (height === undefined && !round.more && heightOf(this.#place) >= present) {
            yield* this.#listen(round.senders);
            await sleep(Math.max(0, began + followGapMs - performance.now()));
          }
          if (this.#place > furthest) [furthest, progressAt] = [this.#place, performance.now()];
          continue;
        }
        if (round.again) continue;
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

  /**
   * A restore may put other blocks under a reader. It stops every validator, so the reader either sees a round fail, or stands
   * still for a while. After either it goes back to its foothold, and this returns true. If that mark is gone the reader is
   * then told, and otherwise it finds whatever the restored ledger has after it.
   */
  #resume(): boolean {
    const lapsed = Math.abs(Date.now() - this.#askedAt) > lapseMs;
    if (lapsed) [this.#place, this.#mark, this.#anywhere] = [this.#foothold.place, this.#foothold.mark, this.#foothold.anywhere];
    this.#askedAt = Date.now();
    return lapsed;
  }

  async #keepFoothold(entries: Statement[]): Promise<void> {
    const last = entries.at(-1);
    // From its first stretch on, a reader must pass over nothing that has been pruned.
    if (this.#foothold.anywhere && !this.#anywhere) [this.#foothold.anywhere, this.#footholdAt] = [false, 0];
    if (!last && !this.#anywhere && Math.abs(Date.now() - this.#footholdAt) <= markEveryMs) return;
    this.#footholdAt = Date.now();
    const cursor = last ? last.next : this.#anywhere ? `${heightOf(this.#place)}` : await this.#bookmark();
    if (cursor === undefined) return;
    const [place, mark] = parseCursor(cursor);
    this.#foothold = { place, mark, anywhere: this.#anywhere };
  }

  /** Returns a marked cursor for the present place, unless that takes so long that its mark may be of another history. */
  async #bookmark(): Promise<string | undefined> {
    // At the start of a block, which may not have been made yet, the end of the one before is the same place.
    const { height, index } = positionOf(positionOf(this.#place).index > 0 ? this.#place : this.#place - 1n);
    const header = await within(this.asker.signal, markWaitMs, (signal) => {
      const sources = new Sources({ ...this.asker, signal });
      return sources.headers({ height }, ([only]) => (only?.height === height ? only : undefined)).finally(() => sources.close());
    }).catch(() => undefined);
    return header && Date.now() - this.#askedAt < pollMs + markWaitMs ? `${height}.${index}.${markOf(header)}` : undefined;
  }

  /**
   * Follows the streams of three validators, drawn at random, for as long as they agree and keep up with each other. Every entry
   * is proved, so a stretch with as many as an honest validator counts is whole.
   */
  async *#listen(candidates: Validator[]): AsyncGenerator<Statement, void> {
    const { trust, ledger } = this.asker.courier;
    if (this.#resume() || positionOf(this.#place).index > 0) return;
    const request = await this.#request();
    const present = trust.validators(ledger).validators;
    const panel = candidates
      .filter((validator) => present.some(({ nodeKey }) => same(nodeKey, validator.nodeKey)))
      .map((validator) => ({ connection: this.#connection(validator), rank: Math.random() }))
      .sort((a, b) => a.rank - b.rank)
      .slice(0, limits.witnesses)
      .map(({ connection }) => connection);
    if (panel.length < limits.witnesses) return;
    const feeds = new Feeds(panel, request, this.asker.signal);
    const sent = new Map<Place, Statement>();
    try {
      for (let stretch; (stretch = await feeds.next(heightOf(this.#place)));) {
        if (stretch.excerpts.length > 0) sent.clear();
        try {
          trust.prepare(ledger, stretch.excerpts);
          for (const excerpt of stretch.excerpts) this.#add(excerpt, sent);
        } catch {
          return; // The sender has lied, so every validator is asked.
        }
        const next = placeOf({ height: stretch.next, index: 0 });
        const entries = this.#upTo(next, sent);
        if (entries.length < stretch.count || trust.validators(ledger).epoch !== request.epoch) return;
        this.#place = next;
        await this.#keepFoothold(entries);
        yield* entries;
        if (this.#resume()) return;
      }
    } finally {
      feeds.close();
    }
  }

  /** Returns the signer's entries from the present place up to another, in order. */
  #upTo(next: Place, entries: Map<Place, Statement>): Statement[] {
    return [...entries]
      .filter(([place, entry]) => place >= this.#place && place < next && this.#belongs(entry))
      .sort(([a], [b]) => ascending(a, b))
      .map(([, entry]) => entry);
  }

  /** Waits out any outage for an answer, which shows with a certificate how far the ledger has come. */
  async #present(): Promise<bigint> {
    for (;;) {
      try {
        return (await within(this.asker.signal, patienceMs, (signal) => ask({ ...this.asker, signal }, {}))).statement.height;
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
      const stretch = this.#upTo(next, entries);
      [this.#place, this.#mark, this.#anywhere] = [next, new Uint8Array(), false];
      return stretch;
    }
    const denial = denials.at(limits.witnesses - 1);
    if (denial !== undefined) throw new CalltreeError("rejected", "unauthorized", denial, { ledger });
    if (unlike >= limits.witnesses) throw this.#foreign("the ledger has another block at that height");
    if (behind >= limits.quorum) throw this.#foreign("it is ahead of the ledger");
    // Only what five validators lack can never have three witnesses. A silent one may have it.
    const oldest = pruned.sort(ascending).at(-limits.quorum);
    if (oldest !== undefined && this.#anywhere) {
      this.#place = placeOf({ height: oldest, index: 0 });
    } else if (oldest !== undefined) {
      const reason = `history at height ${heightOf(from)} is gone; it now begins at height ${oldest}`;
      throw new CalltreeError("rejected", "pruned", reason, { ledger });
    }
    return [];
  }

  async #poll(): Promise<Round> {
    const { trust, ledger } = this.asker.courier;
    const stale = staleness();
    const request = { ...(await this.#request()), pageBytes: this.#pageBytes };
    const began = performance.now();
    const round: Round = { entries: new Map(), ends: [], senders: [], pruned: [], denials: [], unlike: 0, behind: 0 };
    const over = new AbortController();
    const end = () => over.abort();
    const timers = [setTimeout(end, pollMs)];
    this.asker.signal.addEventListener("abort", end);
    await Promise.all(
      trust.validators(ledger).validators.map(async (validator) => {
        await this.#fetch(validator, request, round, over.signal);
        const agreed = Math.max(round.ends.length, round.denials.length, round.unlike);
        if (agreed >= limits.witnesses) timers.push(setTimeout(end, graceMs));
        else if (round.pruned.length >= limits.quorum) timers.push(setTimeout(end, prunedGraceMs));
      }),
    );
    this.asker.signal.removeEventListener("abort", end);
    timers.forEach(clearTimeout);
    this.#fitPages(round, performance.now() - began);
    return stale() ? { ...round, denials: [], again: true } : round;
  }

  #fitPages(round: Round, tookMs: number): void {
    if (round.ends.length >= limits.witnesses) {
      if (round.more && tookMs < pageWaitMs / 3) this.#pageBytes = Math.min(2 * this.#pageBytes, pageBytes.most);
    } else if (tookMs > pollMs - pauseMs) {
      round.again = this.#pageBytes > pageBytes.first;
      this.#pageBytes = Math.max(Math.min(this.#pageBytes / 4, pageBytes.first), pageBytes.least);
    }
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
    const connection = this.#connection(validator);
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
        round.senders.push(validator);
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
      this.#connections.delete(hex(validator.nodeKey));
    }
  }

  #connection({ nodeKey, apiAddress }: Validator): Connection {
    const connection = this.#connections.get(hex(nodeKey)) ?? new Connection(apiAddress, nodeKey);
    this.#connections.set(hex(nodeKey), connection);
    return connection;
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
