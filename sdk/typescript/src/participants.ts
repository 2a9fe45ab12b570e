import { create, fromBinary } from "@bufbuild/protobuf";
import { LRUCache } from "lru-cache";
import { afterCut } from "./cut.js";
import { Discovery } from "./discovery.js";
import { same } from "./format.js";
import { type Acknowledgement, ExcerptSchema } from "./gen/calltree/v1/api_pb.js";
import { LeafSchema } from "./gen/calltree/v1/block_pb.js";
import type { Awaited, AwaitedStream } from "./gen/calltree/v1/applied_pb.js";
import { type Outcome as Certified, Status } from "./gen/calltree/v1/call_pb.js";
import type { Statement } from "./results.js";
import { headerOf } from "./statement.js";
import type { Trust } from "./trust.js";

// A commit is applied when its root says so, or a block sooner, when each of its participants has. The deciding block names the
// participants and the batches that they must apply, and the root's validator passes on the certified heads of their streams.
//
// The root's word takes about as long again as the participants have taken. A BLS certificate is slow to check here, so theirs
// are checked only if that is sooner, and for no more than a small share of the thread's time.

/** It is longer than a participant takes to bring its word to a new leader. */
export const confirmWithinMs = 3000;
const mostCommits = 4096;
const restPerCheck = 4;
/** A batch's number begins with the two ledgers' counts of cuts. After another cut, only the root can tell what was lost. */
const countBits = 40n;

export const aboutCall = (submitter: string, id: string) => `${submitter}/${id}`;
const aboutOutcome = ({ signers, id }: Certified) => aboutCall(signers[0] ?? "", id);

/** Whether an outcome is a commit of which the root has yet to say what has become of it. */
export const unconfirmed = ({ status, applied, droppedBy }: Certified) =>
  status === Status.COMMITTED && !applied && droppedBy.length === 0;

/**
 * The commits that their participants have applied, and of which the root has not yet said so.
 *
 * The root takes "applied" back if a participant's cut may have lost the commit, and its answer does not say why. So what was heard
 * counts only against blocks made within moments of the decision. Losing blocks, cutting and having the root accept that takes far
 * longer.
 */
export class Heard {
  readonly #blocks = new LRUCache<string, string>({ max: mostCommits });

  add(outcome: Certified, statement: Statement): void {
    this.#blocks.set(aboutOutcome(outcome), decidedIn(outcome, statement));
  }

  has(outcome: Certified, statement: Statement): boolean {
    const header = headerOf(statement);
    if (!header || header.timeMs - outcome.decidedMs > confirmWithinMs) return false;
    return unconfirmed(outcome) && this.#blocks.get(aboutOutcome(outcome)) === decidedIn(outcome, statement);
  }

  delete(subject: string): void {
    this.#blocks.delete(subject);
  }
}

const decidedIn = ({ height }: Certified, statement: Statement) => `${height}@${headerOf(statement)?.cuts}`;

/** An acknowledgement, with its head once it has been checked. That is null if it was false. */
interface Word {
  acknowledgement: Acknowledgement;
  head?: Statement | null;
}

interface Commit {
  statement: Statement;
  outcome: Certified;
  savedAt: number;
  /** It is empty until the block has named the participants. */
  waits: { stream: AwaitedStream; word?: Word }[];
}

/** Follows the commits that one session has been shown. */
export class Participants {
  readonly #commits = new Map<string, Commit>();
  /** The newest epoch of each ledger whose handovers have been looked for. */
  readonly #sought = new Map<string, bigint>();
  #checkMs = 0;
  #restUntil = 0;

  constructor(
    private readonly trust: Trust,
    private readonly root: string,
    private readonly onApplied: (outcome: Certified, statement: Statement) => void,
  ) {}

  note(statement: Statement): void {
    const { leaf } = statement;
    if (leaf.case === "applied") this.#commits.delete(aboutCall(leaf.value.submitter, leaf.value.id));
    if (leaf.case === "awaited") this.#await(leaf.value, statement);
    if (leaf.case !== "outcome" || !unconfirmed(leaf.value) || leaf.value.repeated || this.#commits.size >= mostCommits) return;
    this.#commits.set(aboutOutcome(leaf.value), { statement, outcome: leaf.value, savedAt: performance.now(), waits: [] });
  }

  hear(acknowledgement: Acknowledgement): void {
    const [word, claimed] = [{ acknowledgement }, claimOf(acknowledgement)];
    for (const [subject, { statement, outcome, savedAt, waits }] of this.#commits) {
      const wait = waits.find(({ stream }) => stream.ledger === acknowledgement.ledger && stream.sequence <= claimed);
      if (!wait || wait.word) continue;
      wait.word = word;
      if (waits.some(({ word }) => !word)) continue;
      this.#commits.delete(subject);
      const [now, checks] = [performance.now(), waits.filter(({ word }) => word?.head === undefined).length];
      if (checks > 0 && (now < this.#restUntil || checks * this.#checkMs > now - savedAt)) continue;
      if (waits.every(({ stream, word }) => word && this.#proves(word, stream))) this.onApplied(outcome, statement);
    }
  }

  #await({ streams, participants }: Awaited, named: Statement): void {
    for (const stream of streams) this.#follow(stream);
    const width = Math.ceil(streams.length / 8);
    for (const commit of this.#commits.values()) {
      const { statement, outcome } = commit;
      if (statement.height !== named.height || headerOf(statement)?.cuts !== headerOf(named)?.cuts) continue;
      const masked = participants.subarray(statement.index * width, (statement.index + 1) * width);
      const bitmap = masked.map((byte, n) => byte ^ (outcome.intent[n % outcome.intent.length] ?? 0));
      commit.waits = streams.filter((_, n) => (bitmap[n >> 3] ?? 0) & (1 << (n % 8))).map((stream) => ({ stream }));
    }
  }

  /** Looks for a ledger's handovers only once, since a client need not be able to reach the ledgers that it does not call. */
  #follow({ ledger, epoch }: AwaitedStream): void {
    if (epoch <= (this.#sought.get(ledger) ?? 0n) || !this.trust.ledgers.includes(ledger)) return;
    this.#sought.set(ledger, epoch);
    if (this.trust.validators(ledger).epoch < epoch) new Discovery(this.trust, ledger, [], () => undefined).prompt();
  }

  #proves(word: Word, { epoch, sequence, cut }: AwaitedStream): boolean {
    if (word.head === undefined) word.head = this.#check(word.acknowledgement);
    if (word.head?.leaf.case !== "streamHead" || word.head.epoch < epoch) return false;
    // Rival cuts share their count, so a participant that has had a cut must be after the very one that the root names.
    const header = headerOf(word.head);
    if (!header || !same(afterCut(header), cut) || (header.cuts > 0 && cut.length === 0)) return false;
    const { destination, applied } = word.head.leaf.value;
    return destination === this.root && applied >= sequence && applied >> countBits === sequence >> countBits;
  }

  #check({ ledger, certificate, head }: Acknowledgement): Statement | null {
    const began = performance.now();
    try {
      return this.trust.openFresh(ledger, create(ExcerptSchema, { certificate, proofs: head ? [head] : [] }))[0] ?? null;
    } catch {
      return null; // The root's validators hand them on unchecked.
    } finally {
      const tookMs = performance.now() - began;
      this.#checkMs += (tookMs - this.#checkMs) / 4;
      this.#restUntil = Math.max(this.#restUntil, began) + restPerCheck * tookMs;
    }
  }
}

/** Returns how far an acknowledgement says that its ledger has applied the root's batches. */
function claimOf({ head }: Acknowledgement): bigint {
  try {
    const { statement } = fromBinary(LeafSchema, head?.leaf ?? new Uint8Array());
    return statement.case === "streamHead" ? statement.value.applied : 0n;
  } catch {
    return 0n;
  }
}
