import { setImmediate } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { Connection, endpointOf } from "./connection.js";
import { type Place, placeOf, positionOf } from "./cursor.js";
import { decode, hex } from "./format.js";
import { type Excerpt, type HistoryRequest, PositionSchema } from "./gen/calltree/v1/api_pb.js";
import { HeaderSchema } from "./gen/calltree/v1/block_pb.js";
import type { Validator } from "./gen/calltree/v1/consortium_pb.js";
import { agree, agreeAt, type Ending } from "./marks.js";
import { lookedUp } from "./names.js";
import type { Asker } from "./query.js";
import type { Statement } from "./results.js";
import type { Size } from "./size.js";
import { noVouchers, type Vouchers, vouchersOf } from "./vouchers.js";
import { following, staleness, within } from "./wait.js";

export const pageWaitMs = 5000;
/** How long more pages are awaited once there are enough, in case a liar's is short. */
const graceMs = 30;
/** The same once a quorum has pruned. Without the others, quick liars could make a reader skip one block at a time. */
const prunedGraceMs = 1000;
export const pauseMs = 200;
/** A page has a fixed time to arrive, or a liar could hold a reader by sending slowly. So its size is fitted to the link. */
const pollMs = 2 * pageWaitMs;
/** How long small pages are waited for while they arrive. One large entry from every validator may take that. */
const slowPollMs = 9 * pollMs;
/** How long validators have to count what an observer has sent, before they are all asked for it. */
const countMs = 2000;
const pageBytes = { least: 4 << 10, first: 64 << 10, most: 2 << 20 };

/** One validator's account of a stretch. */
interface Page extends Ending {
  validator: Validator;
  entries: Map<Place, Statement>;
  /** Shows its last block. It has not been checked. */
  last?: Excerpt;
}

/** What the validators said of the stretch that begins at one place. */
export interface Round {
  /** Those of the set that was asked. */
  size: Size;
  epoch: bigint;
  pages: Page[];
  /** What has been checked already, by its place and the root of its block. */
  proved: Map<string, Statement>;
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

const newRound = ({ size, epoch }: Vouchers): Round => ({
  size,
  epoch,
  pages: [],
  proved: new Map(),
  pruned: [],
  denials: [],
  unlike: 0,
  behind: 0,
});

/** Returns some validators, drawn at random, so that readers spread over them all. */
export function draw(validators: Validator[], count: number): Validator[] {
  return validators
    .map((validator) => ({ validator, rank: Math.random() }))
    .sort((a, b) => a.rank - b.rank)
    .slice(0, count)
    .map(({ validator }) => validator);
}

/** What a poller needs to know of the reader that it serves. */
interface Reader {
  place(): Place;
  /** Returns a freshly signed request for the stretch that begins at its place. */
  request(): Promise<HistoryRequest>;
  /** Returns its own entries from its place up to another. */
  upTo(next: Place, entries: Map<Place, Statement>): Statement[];
}

/** Gathers and proves pages of history, in a size that fits the link. It leaves it to the reader to judge them and move on. */
export class Poller {
  readonly #connections = new Map<string, Connection>();
  #pageBytes = pageBytes.first;

  constructor(
    private readonly asker: Asker,
    private readonly observerAlone: boolean,
    private readonly reader: Reader,
  ) {}

  close(): void {
    for (const connection of this.#connections.values()) connection.close();
  }

  vouchers(): Promise<Vouchers> {
    return vouchersOf(this.asker.courier, this.observerAlone);
  }

  /** Returns an observer that is to send the entries, though it vouches for nothing. */
  async sender(): Promise<Validator | undefined> {
    return this.observerAlone ? undefined : this.asker.courier.observer?.ready();
  }

  /**
   * Has the observer send a stretch, and f + 1 validators count it. Every entry is proved, so a stretch with as many as an honest
   * validator counts is whole. It then returns the round in which those validators would have sent it, and otherwise nothing.
   */
  async relay(): Promise<Round | undefined> {
    const sender = await this.sender();
    if (!sender) return undefined;
    const [vouchers, request] = [await this.vouchers(), await this.reader.request()];
    const { validators, size } = vouchers;
    const [round, began] = [newRound(vouchers), performance.now()];
    const sending = { ...request, pageBytes: this.#pageBytes };
    await within(this.asker.signal, pollMs, (signal) => this.#fetch(sender, sending, round, signal));
    const [page] = round.pages;
    if (!page) {
      if (round.trouble) this.asker.courier.observer?.rest();
      return undefined;
    }
    const sent = BigInt(this.reader.upTo(page.next, page.entries).length);
    const counting = { ...request, countUntil: create(PositionSchema, positionOf(page.next)) };
    let refuted = false as boolean;
    const counters = await within(this.asker.signal, countMs, (signal) =>
      Promise.all(
        draw(validators, size.witnesses).map(async (validator): Promise<Page[]> => {
          const reply = await this.connection(validator)
            .service.history(counting, { signal })
            .catch(() => this.hangUp(validator));
          if (!reply?.next || placeOf(reply.next) !== page.next) return [];
          refuted ||= reply.count > sent;
          return [{ ...page, validator, marks: reply.marks }];
        }),
      ),
    );
    if (refuted) this.asker.courier.observer?.rest();
    if (refuted || !agreeAt([page, ...counters.flat()], size.witnesses + 1, page.next)) return undefined;
    round.pages = counters.flat();
    this.#fitPages(round, performance.now() - began);
    return round;
  }

  /** Asks every validator for a page, which ends at a height unless that is zero. */
  async poll(lastHeight: bigint): Promise<Round> {
    const stale = staleness();
    const request = { ...(await this.reader.request()), pageBytes: this.#pageBytes, lastHeight };
    const vouchers = await this.vouchers();
    const { validators } = vouchers;
    const addresses = validators.map(({ apiAddress }) => apiAddress);
    await lookedUp(addresses, this.asker.signal);
    const began = performance.now();
    const { quorum, witnesses } = vouchers.size;
    const round = newRound(vouchers);
    if (validators.length === 0) return { ...round, trouble: noVouchers };
    const over = following(this.asker.signal);
    const end = () => over.abort();
    const connections = validators.map((validator) => this.connection(validator));
    const received = () => connections.reduce((bytes, connection) => bytes + connection.received, 0);
    let before = received();
    // f + 1 honest pages end a poll, so one who sends slowly gains nothing by this. Large pages are better asked for again.
    const endUnlessArriving = () => {
      const arrived = received() - before;
      before += arrived;
      if (arrived < pageBytes.first || request.pageBytes > pageBytes.first || performance.now() - began >= slowPollMs) end();
    };
    const timers = [setInterval(endUnlessArriving, pollMs)];
    await Promise.all(
      validators.map(async (validator) => {
        await this.#fetch(validator, request, round, over.signal);
        // Once the pages have disagreed, any f + 1 are not enough. A quick liar could make them disagree every time.
        const enough = lastHeight > 0n ? (agree(round.pages, witnesses)?.pages ?? []) : round.pages;
        const agreed = Math.max(enough.length, round.denials.length, round.unlike);
        if (agreed >= witnesses) timers.push(setTimeout(end, graceMs));
        else if (round.pruned.length >= quorum) timers.push(setTimeout(end, prunedGraceMs));
      }),
    );
    end();
    timers.forEach(clearTimeout);
    this.#fitPages(round, performance.now() - began);
    return stale() ? { ...round, denials: [], again: true } : round;
  }

  #fitPages(round: Round, tookMs: number): void {
    if (tookMs > pollMs - pauseMs) {
      round.again = this.#pageBytes > pageBytes.first;
      this.#pageBytes = Math.max(Math.min(this.#pageBytes / 4, pageBytes.first), pageBytes.least);
    } else if (round.more && tookMs < pageWaitMs / 3 && agree(round.pages, round.size.witnesses)) {
      this.#pageBytes = Math.min(2 * this.#pageBytes, pageBytes.most);
    }
  }

  async #fetch(validator: Validator, request: HistoryRequest, round: Round, signal: AbortSignal): Promise<void> {
    const connection = this.connection(validator);
    try {
      const { excerpts, next, marks, last, oldest, more } = await connection.service.history(request, { signal });
      if (next && placeOf(next) > this.reader.place()) {
        const entries = new Map<Place, Statement>();
        for (const excerpt of excerpts) {
          this.add(excerpt, entries, round.proved);
          // A page may hold thousands of certificates. The other pages, and the program, go on meanwhile.
          await setImmediate();
          if (this.asker.signal.aborted) return;
        }
        round.pages.push({ validator, entries, next: placeOf(next), marks, last });
        if (more) round.more = true;
      } else if (oldest > (request.from?.height ?? 0n)) {
        round.pruned.push(oldest);
      }
    } catch (error) {
      const { code, rawMessage } = ConnectError.from(error);
      if (signal.aborted && round.pages.length >= round.size.witnesses) return; // It was only not needed.
      round.trouble = `${validator.name} at ${validator.apiAddress}: ${rawMessage}`;
      if (code === Code.Unauthenticated || code === Code.PermissionDenied) round.denials.push(round.trouble);
      if (code === Code.FailedPrecondition) round.unlike++;
      if (code === Code.OutOfRange) round.behind++;
      this.hangUp(validator);
    }
  }

  hangUp(validator: Validator): undefined {
    this.connection(validator).close();
    this.#connections.delete(endpointOf(validator));
  }

  connection(validator: Validator): Connection {
    const connection = this.#connections.get(endpointOf(validator)) ?? new Connection(validator.apiAddress, validator.nodeKey);
    this.#connections.set(endpointOf(validator), connection);
    return connection;
  }

  /** Checks only what was asked for, and no other validator has proved already in the same block. */
  add(excerpt: Excerpt, entries: Map<Place, Statement>, proved = new Map<string, Statement>()): void {
    const { trust, ledger } = this.asker.courier;
    const { height, leafRoot } = decode("header", HeaderSchema, excerpt.certificate?.header ?? new Uint8Array());
    const block = `${height}.${hex(leafRoot)}`;
    const wanted = excerpt.proofs.filter(({ index }) => placeOf({ height, index }) >= this.reader.place());
    const proofs = wanted.filter(({ index }) => !proved.has(`${block}.${index}`));
    if (proofs.length > 0)
      for (const entry of trust.open(ledger, { ...excerpt, proofs })) proved.set(`${block}.${entry.index}`, entry);
    for (const { index } of wanted) {
      const entry = proved.get(`${block}.${index}`);
      if (entry) entries.set(placeOf(entry), entry);
    }
  }
}
