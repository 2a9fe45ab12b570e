import { setTimeout as sleep } from "node:timers/promises";
import type { Connection } from "./connection.js";
import { ascending, placeOf } from "./cursor.js";
import type { Excerpt, HistoryRequest, HistoryResponse } from "./gen/calltree/v1/api_pb.js";
import { agreeAt } from "./marks.js";
import { following, forAllSeats } from "./wait.js";

/** How long the other feeds have to cover what one has, and how long all may be silent. */
const lateMs = 900;
const silentMs = 10_000;
const graceMs = 30;
/** So many pages are read ahead in each feed, so that their times of arrival show when another feed has fallen behind. */
const earlyPages = 3;
/** The least time between two stretches of a follower that has caught up. It lets a busy ledger be followed cheaply. */
export const followGapMs = 400;
/**
 * The longest that a follower can spend on hearing that its epoch lasts, and still keep up with its feeds. Any two hearings serve
 * for at least a feed's early pages.
 */
export const slowHearingMs = (earlyPages * followGapMs) / 2;

/** The next height, and when the page arrived. A stream that has ended gives no page. */
interface Arrival {
  page?: HistoryResponse;
  next: bigint;
  at: number;
}

/** Some whole blocks, as f + 1 validators have covered them. They hold at least `count` entries, unless one of those lies. */
export interface Stretch {
  /** The sender's excerpts that no earlier stretch had. They may reach past this one. */
  excerpts: Excerpt[];
  /** Shows the last block of the sender's page. It has not been checked. */
  last?: Excerpt;
  next: bigint;
  count: number;
  /** The mark that all of them give for its last block. */
  mark: string;
  /** When the last of its pages arrived. */
  at: number;
}

class Feed {
  latest: Arrival = { next: 0n, at: 0 };
  readonly #pages: AsyncIterator<HistoryResponse>;
  readonly #coming: Promise<Arrival>[];

  constructor(pages: AsyncIterable<HistoryResponse>) {
    this.#pages = pages[Symbol.asyncIterator]();
    this.#coming = Array.from({ length: earlyPages }, () => this.#receive());
  }

  async #receive(): Promise<Arrival> {
    const got = await this.#pages.next().catch(() => undefined);
    const page = got?.done === false ? got.value : undefined;
    return { page, next: page?.next?.index === 0 ? page.next.height : 0n, at: performance.now() };
  }

  /** Takes the next page. */
  async turn(): Promise<Arrival> {
    this.#coming.push(this.#receive());
    return (this.latest = (await this.#coming.shift()) ?? this.latest);
  }

  /** Adds up the counts of some blocks of the latest page. */
  count(from: bigint, until: bigint): number {
    const counts = this.latest.page?.blockCounts ?? [];
    const first = counts.length - Number(this.latest.next - from);
    return first < 0 ? Infinity : counts.slice(first, first + Number(until - from)).reduce((sum, count) => sum + count, 0);
  }
}

/**
 * The streams of f + 1 validators, to a follower that has caught up. One sends entries, and the others count those of each block.
 * Each ends its pages where it likes, so the follower moves as far as all have come.
 */
export class Feeds {
  readonly #feeds: Feed[];
  readonly #over: AbortController;

  constructor(panel: Connection[], request: HistoryRequest, signal: AbortSignal) {
    this.#over = following(signal);
    const options = { signal: this.#over.signal };
    this.#feeds = panel.map(({ service }, n) => new Feed(service.follow({ ...request, countBlocks: n > 0 }, options)));
  }

  /** Returns the stretch that begins at a height, or nothing if a feed has ended, fallen behind or has another mark. */
  async next(height: bigint): Promise<Stretch | undefined> {
    const [sender, ...counters] = this.#feeds;
    const fresh = sender && sender.latest.next <= height;
    if (!(await this.#refill(height))) return undefined;
    const next = this.#feeds.map(({ latest }) => latest.next).sort(ascending)[0] ?? height;
    const excerpts = (fresh ? sender.latest.page?.excerpts : undefined) ?? [];
    const endings = this.#feeds.map(({ latest }) => ({
      next: placeOf({ height: latest.next, index: 0 }),
      marks: latest.page?.marks ?? [],
    }));
    const agreed = agreeAt(endings, endings.length, placeOf({ height: next, index: 0 }));
    const count = Math.max(0, ...counters.map((feed) => feed.count(height, next)));
    const at = Math.max(...this.#feeds.map(({ latest }) => latest.at));
    return agreed && { excerpts, last: sender?.latest.page?.last, next, count, mark: agreed.mark, at };
  }

  close(): void {
    this.#over.abort();
  }

  /** Waits until every feed has a page that covers a height. Once one has, the others have only a short time. */
  async #refill(height: bigint): Promise<boolean> {
    const pages = this.#feeds.map(async (feed) => (feed.latest.next > height ? feed.latest : feed.turn()));
    const done = forAllSeats();
    const after = (ms: number) => sleep(Math.max(ms, graceMs), false, { signal: done.signal }).catch(() => false);
    const whole = Promise.all(pages).then((arrivals) => arrivals.every(({ next }) => next > height));
    const late = pages.map(async (page) => {
      const { next, at } = await page;
      return next > height && after(at + lateMs - performance.now());
    });
    return Promise.race([whole, after(silentMs), ...late]).finally(() => done.abort());
  }
}
