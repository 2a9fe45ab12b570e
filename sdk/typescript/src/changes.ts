import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { type ChangedBlock, extend } from "./changed.js";
import {
  ascending,
  type Cursor,
  endOfBlock,
  inLastBlock,
  nextHeight,
  parseCursor,
  placeOf,
  positionOf,
  rulesOf,
  withCuts,
} from "./cursor.js";
import { describe, invalid } from "./errors.js";
import { checkUnmarked, foreignCursor } from "./foreign.js";
import { hex } from "./format.js";
import { type ChangePage, ChangesRequestSchema, type SignedPermit } from "./gen/calltree/v1/api_pb.js";
import { Head } from "./head.js";
import { lookedUp } from "./names.js";
import { signPermit } from "./permit.js";
import { ask, type Asker } from "./query.js";
import { type Failures, Relay } from "./relay.js";
import { CalltreeError } from "./results.js";
import type { Size } from "./size.js";
import { noVouchers, vouchersOf } from "./vouchers.js";
import { patience, staleness, within } from "./wait.js";

/** The least time between two pages for a follower that has caught up, and between two rounds that fail. */
const gapMs = 200;
const patienceMs = 10_000;

export interface ChangeOptions {
  /** The cursor of a block, a read or a listing, or `now`. The default is the oldest changes that the validators keep. */
  from?: string;
  /** Wait for more, through outages, instead of stopping at the present. */
  follow?: boolean;
  /** Take the word of the ledger's observer, and ask no validator to vouch for it. It is for an observer of one's own. */
  observerAlone?: boolean;
  signal?: AbortSignal;
}

/** Reads a member's changes. It turns pages, which may end anywhere, into whole blocks. */
export class Changes {
  readonly #relay = new Relay();
  readonly #head: Head;
  /** The end of the last block that has been yielded, and the fingerprint of the rules by which that was shown. */
  #from: Cursor;
  #rules: string;
  /** Set while the place may still move up to what the validators keep. */
  #anywhere = false;
  readonly #resumes: boolean;
  /** The next block, if a page has ended in it. */
  #begun?: { block: ChangedBlock; at: Cursor; rules: string };
  /** The ledger's height when the reading began. */
  #height = 0n;
  #permit?: SignedPermit;
  #stale = () => true;

  /** @param key The only contract/rest that is wanted, or empty. */
  constructor(
    private readonly asker: Asker,
    private readonly key: string,
    private readonly options: ChangeOptions,
  ) {
    const from = options.from === undefined || options.from === "now" ? "0" : options.from;
    [this.#from, this.#rules] = [parseCursor(from), rulesOf(from)];
    this.#resumes = this.#from[0] > 0n;
    this.#head = new Head(asker, (validator, signal) => this.#relay.healthOf(validator, signal));
  }

  async *read(): AsyncGenerator<ChangedBlock, void> {
    const [{ courier, signal }, { follow }] = [this.asker, this.options];
    try {
      await this.#begin();
      const caughtUp = () => this.#from[0] > placeOf({ height: this.#height, index: 0 });
      for (let exhausted = patience(patienceMs); follow === true || !caughtUp();) {
        if (signal.aborted) throw this.#unavailable(describe(signal.reason));
        const began = performance.now();
        const { page, full, trouble } = await this.#nextPage();
        if (page) {
          yield* this.#blocksOf(page);
          exhausted = patience(patienceMs);
        }
        if (trouble !== undefined && !follow && exhausted()) throw this.#unavailable(trouble);
        if (trouble !== undefined) courier.discovery.prompt();
        if (trouble !== undefined || (follow && !full && caughtUp())) await sleep(Math.max(0, began + gapMs - performance.now()));
      }
    } finally {
      this.#head.close();
      this.#relay.close();
    }
  }

  #unavailable(reason: string): CalltreeError {
    return new CalltreeError("refused", "unavailable", reason, { ledger: this.asker.courier.ledger });
  }

  /** Returns the ledger's height, by a certified answer. */
  async #present(): Promise<bigint> {
    if (this.options.follow) return this.#head.begin();
    const { statement } = await within(this.asker.signal, patienceMs, (signal) => ask({ ...this.asker, signal }, {}));
    return this.#head.begin(statement);
  }

  async #begin(): Promise<void> {
    const { courier } = this.asker;
    const height = await this.#present();
    const [place, mark, cuts] = this.#from;
    const start = (at: bigint): Cursor => [placeOf({ height: at, index: 0 }), new Uint8Array(), courier.cuts];
    if (this.options.from === "now") this.#from = start(height);
    else if (place === 0n) [this.#from, this.#anywhere] = [start(1n), true];
    else if (positionOf(place).index > 0) this.#from = [placeOf({ ...positionOf(place), index: endOfBlock }), mark, cuts];
    checkUnmarked(courier, this.#from);
    if (this.#from[0] > start(height)[0]) {
      throw await foreignCursor(courier, this.#from, `it is ahead of the ledger, which is at height ${height}`);
    }
    this.#height = height;
  }

  /** Moves past a page, and returns the blocks that it completes. */
  #blocksOf(page: ChangePage): ChangedBlock[] {
    const [rules, whole] = [hex(page.rules), [] as ChangedBlock[]];
    if (this.#begun && this.#begun.rules !== rules) {
      this.#begun = undefined; // A block is shown by one set of rules.
      return whole;
    }
    for (const next of page.blocks) {
      const { height, mark, cuts } = next;
      const cursor = `${withCuts(`${height}.${endOfBlock}.${hex(mark)}`, cuts)}-${rules}`;
      const at = { height, time: new Date(Number(next.timeMs)), cursor };
      const block = this.#begun?.block ?? { at, deals: [], balances: [], caughtUp: height >= this.#height };
      extend(block, this.asker.courier.ledger, next);
      if (page.next?.height === height && page.next.index < endOfBlock) {
        this.#begun = { block, at: [placeOf(page.next), mark, cuts], rules };
        break;
      }
      // Only one who resumes at a cursor may have a copy by earlier rules than those at the beginning.
      const marked = next.rulesChanged && (this.#resumes || height > this.#height);
      if (marked || (this.#rules && this.#rules !== rules)) block.listAgain = "rules_changed";
      this.#from = [placeOf({ height, index: endOfBlock }), mark, cuts];
      [this.#rules, this.#begun, this.#anywhere] = [rules, undefined, false];
      whole.push(block);
    }
    return whole;
  }

  /** Signs a permit every minute. It also learns afresh whose word counts, since retired seats could feign an idle ledger. */
  async #renew(): Promise<void> {
    if (!this.#stale()) return;
    const stale = staleness();
    if (this.#permit) await this.#present();
    [this.#permit, this.#stale] = [await signPermit(this.asker, "Changes"), stale];
  }

  /** Returns nothing at all if it is simply to be asked again. */
  async #nextPage(): Promise<{ page?: ChangePage; full?: boolean; trouble?: string }> {
    const [{ courier, signal }, { observerAlone = false }] = [this.asker, this.options];
    courier.checkAccepted();
    await this.#renew();
    checkUnmarked(courier, this.#from);
    const [[place, mark], { cuts }] = [this.#begun?.at ?? this.#from, courier];
    const request = create(ChangesRequestSchema, { permit: this.#permit, from: positionOf(place), mark, key: this.key });
    const observer = observerAlone ? undefined : await courier.observer?.ready();
    const { validators, size, epoch } = await vouchersOf(courier, observerAlone);
    if (validators.length === 0) return { trouble: noVouchers };
    const addresses = validators.map(({ apiAddress }) => apiAddress);
    await lookedUp(addresses, signal);
    const result = await this.#relay.race({ request, seats: validators, size, observer }, signal);
    if (!("page" in result)) return { trouble: await this.#judge(result, size) };
    const { blocks, next } = result.page;
    if (blocks.some((block) => block.cuts > cuts)) return { trouble: "the ledger has had a cut" };
    const trouble = observerAlone ? undefined : await this.#head.doubt(epoch, inLastBlock(next ? placeOf(next) : 0n).height, []);
    return trouble === undefined ? result : { trouble };
  }

  /** Says why no page has come. */
  async #judge({ denials, pruned, unlike, behind, idle, trouble }: Failures, size: Size): Promise<string | undefined> {
    const { courier } = this.asker;
    const { ledger } = courier;
    const [denial, oldest] = [denials.at(size.witnesses - 1), pruned.sort(ascending).at(-size.quorum)];
    const ahead = behind >= size.quorum && !this.options.observerAlone;
    if (denial !== undefined) {
      if (!this.#stale()) throw new CalltreeError("rejected", "unauthorized", denial, { ledger });
    } else if (ahead || unlike >= size.witnesses) {
      const why = ahead ? "it is ahead of the ledger" : "the ledger has another block at that height";
      if (!this.#begun) throw await foreignCursor(courier, this.#from, why);
    } else if (oldest === undefined) {
      return idle >= size.witnesses && this.options.follow ? undefined : (trouble ?? "the ledger has not answered");
    } else if (oldest > this.#height && !this.#rules) {
      throw invalid("a ledger keeps changes only from format 7 on: see `propose format`");
    } else if (this.#anywhere) {
      this.#from[0] = placeOf({ height: oldest, index: 0 });
    } else if (oldest === nextHeight(this.#from[0])) {
      this.#from = [placeOf({ height: oldest, index: 0 }), new Uint8Array(), this.#from[2]]; // Only its mark is gone.
    } else {
      throw new CalltreeError("rejected", "pruned", `those changes are not kept; they now begin at height ${oldest}`, { ledger });
    }
    this.#begun = undefined;
    return undefined;
  }
}
