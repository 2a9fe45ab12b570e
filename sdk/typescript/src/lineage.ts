import type { Certified } from "./anchor.js";
import { Committee } from "./committee.js";
import { BeyondCutError, cutOf, followsRival, isMalformedCut, isBeyond, supersede } from "./cut.js";
import { ProofError } from "./errors.js";
import { same } from "./format.js";
import type { Certificate } from "./gen/calltree/v1/block_pb.js";
import type { ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";
import { checkSeats } from "./seats.js";
import { sizeOf } from "./size.js";

/** The handover that ended an epoch, with that epoch's validators. */
export interface End extends Certified {
  committee: Committee;
}

/** A ledger's epochs, oldest first. It is never changed. */
export class Lineage {
  /** The latest cut among its handovers. */
  readonly lastCut: End | undefined;

  constructor(
    readonly first: ValidatorSet,
    readonly ended: readonly End[] = [],
    readonly present = new Committee(first),
  ) {
    this.lastCut = ended.findLast(({ header }) => header.cut);
  }

  /** The number of its latest cut, or 0. */
  get cuts(): number {
    return this.lastCut?.header.cut?.number ?? 0;
  }

  /** The name of its latest cut. */
  get cutName(): string | undefined {
    return this.lastCut && cutOf(this.lastCut).name;
  }

  /** Returns the handovers that lead from its first epoch to another. */
  handovers(epoch = this.present.set.epoch): Certificate[] {
    return this.ended.slice(0, this.#age(epoch)).map(({ certificate }) => certificate);
  }

  committee(epoch: bigint): Committee | undefined {
    return epoch === this.present.set.epoch ? this.present : this.ended[this.#age(epoch)]?.committee;
  }

  /** Reports whether a handover is one of its own, or is from before its first epoch. */
  has({ header, certificate }: Certified): boolean {
    const own = this.ended[this.#age(header.epoch)];
    return header.epoch < this.first.epoch || (!!own && same(own.certificate.header, certificate.header));
  }

  /** Leaves out the end of an epoch, and all that follows. */
  upTo(epoch: bigint): Lineage {
    const end = this.ended[this.#age(epoch)];
    return end ? new Lineage(this.first, this.ended.slice(0, this.#age(epoch)), end.committee) : this;
  }

  /** Checks the handover or the cut that ends its present epoch. */
  after({ header, certificate }: Certified): Lineage {
    const { epoch, next, cut } = header;
    const { ledger, epoch: present } = this.present.set;
    if (next?.ledger !== ledger || next.epoch !== epoch + 1n) {
      throw new ProofError("the handover does not name the next epoch's validators");
    }
    if (epoch !== present) throw this.unknownEpoch(epoch);
    if (isMalformedCut(header)) throw new ProofError("the cut is malformed");
    if (this.ended.some((end) => followsRival(end, header))) {
      throw new ProofError("the handovers leave out the rival cut that they follow");
    }
    if (cut) this.present.checkCut(certificate);
    else this.present.signersOf(certificate);
    const successors = new Committee(next);
    checkSeats(next, this.present.set);
    return new Lineage(this.first, [...this.ended, { committee: this.present, certificate, header }], successors);
  }

  unknownEpoch(epoch: bigint): ProofError {
    const known = `only ${this.first.epoch} to ${this.present.set.epoch} are known`;
    return new ProofError(`the block is from epoch ${epoch} of ${this.first.ledger}, and ${known}`);
  }

  /** Returns the handover that vouches for an epoch's blocks. That is the latest cut which went back so far, if there is one. */
  end(epoch: bigint): End | undefined {
    const wentBack = ({ header }: End) => header.epoch >= epoch && !!header.cut && header.cut.keptEpoch <= epoch;
    return (this.lastCut && this.ended.findLast(wentBack)) ?? this.ended[this.#age(epoch)];
  }

  /** Returns the error for a block that a later cut has left behind. That needs no signature, since it believes nothing. */
  lost(block: Certified): BeyondCutError | undefined {
    const { epoch, cuts, cut } = block.header;
    const rival = cuts > 0 && this.ended.find((end) => followsRival(end, block.header));
    if (rival) return new BeyondCutError(block.header, rival);
    const next = this.cuts > cuts && !cut && this.ended.find(({ header }) => (header.cut?.number ?? 0) > cuts);
    const end = next && this.end(epoch < next.header.epoch ? epoch : next.header.epoch);
    return end && isBeyond(end, block) ? new BeyondCutError(block.header, end) : undefined;
  }

  /**
   * Refuses a block of another history, whatever its signatures. An epoch that began in a lost block may have been used again,
   * with much the same validators.
   */
  checkCuts(block: Certified): void {
    const { height, ledger, epoch, cuts, cut } = block.header;
    const lost = this.lost(block);
    if (lost) throw lost;
    if (!this.committee(epoch)) throw this.unknownEpoch(epoch);
    if (!cut && cuts !== this.upTo(epoch).cuts) {
      throw new ProofError(`block ${height} of ${ledger} follows its cut number ${cuts}, which has not been accepted`);
    }
  }

  /**
   * Reports whether an honest one of the known validators is behind this lineage, which has a later cut. Otherwise keys that
   * retired long ago could stop every client, by signing a cut of their epoch.
   */
  signedFrom(known: Lineage): boolean {
    const [last, current] = [known.ended.at(-1), known.present.set];
    const cut = this.ended.find(({ header }) => (header.cut?.number ?? 0) > known.cuts);
    if (!last || !cut || this.has(last)) return true;
    const signers = cut.committee.seated(cut.certificate.signers) ?? [];
    const seated = signers.filter((signer) => current.validators.some(({ nodeKey }) => same(nodeKey, signer.nodeKey)));
    return seated.length >= sizeOf(current).witnesses;
  }

  #age(epoch: bigint): number {
    return Number(epoch - this.first.epoch);
  }
}

/**
 * A well signed cut has the number of the accepted one. That it was signed does not show that it was entered, so it stops nothing
 * until it is given to `Trust.contest`.
 */
export class RivalError extends ProofError {
  constructor(
    readonly line: Lineage,
    readonly known: Lineage,
  ) {
    super(
      `cut ${line.cutName} of ${line.first.ledger} is a rival of cut ${known.cutName}, which has been accepted: ${supersede}`,
    );
  }
}
