import { readFile } from "node:fs/promises";
import { create, toJsonString } from "@bufbuild/protobuf";
import { LRUCache } from "lru-cache";
import { type Certified, checkAnchor } from "./anchor.js";
import { BarredIds, type CallId } from "./barred.js";
import type { Committee } from "./committee.js";
import { BeyondCutError, covers, isUnlisted, type Cut, cutOf, UnacceptedError } from "./cut.js";
import { digest, proves, sha256 } from "./digest.js";
import { describe, ProofError, quote } from "./errors.js";
import { checkAddressed, checkVersion, decode, decodeText, hex } from "./format.js";
import type { Excerpt } from "./gen/calltree/v1/api_pb.js";
import { type Certificate, type Header, HeaderSchema, ProofSchema } from "./gen/calltree/v1/block_pb.js";
import { GenesisSchema, type ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";
import { CheckpointSchema, ReceiptSchema, SuccessionSchema } from "./gen/calltree/v1/receipt_pb.js";
import * as limits from "./limits.js";
import { Lineage, RivalError } from "./lineage.js";
import type { Statement } from "./results.js";
import { type Block, CertifiedStatement } from "./statement.js";

const rememberedCertificates = 4096;
const keyOf = ({ signers, header, signature }: Certificate) => `${signers} ${hex(sha256(sha256(header), signature))}`;

/** What is known about each ledger's validators. It needs no network, and grows with every handover that it is shown. */
export class Trust {
  readonly #lineages = new Map<string, Lineage>();
  /** What a lineage would become by a cut that has not been accepted. That makes no block believed, but refuses the lost ones. */
  readonly #offers = new Map<string, Lineage>();
  /** The cuts that a lineage once had, and whose rivals it now leads through. */
  readonly #superseded = new Map<string, Certificate[]>();
  readonly #barred = new BarredIds();
  readonly #signedBy = new LRUCache<string, string[]>({ max: rememberedCertificates });

  /** @param consortium The SHA-256 of the genesis file. */
  private constructor(readonly consortium: Uint8Array) {}

  /** Trusts a file that holds either a genesis or a checkpoint. */
  static async load(path: string): Promise<Trust> {
    const file = await readFile(path);
    const text = file.toString();
    try {
      return text.trimStart().startsWith("{") ? Trust.fromCheckpoint(text) : Trust.fromGenesis(file);
    } catch (cause) {
      throw new ProofError(`${path}: ${describe(cause)}`, { cause });
    }
  }

  /** Trusts the validators that founded a consortium, given the bytes of its genesis file. */
  static fromGenesis(file: Uint8Array): Trust {
    const genesis = decode("genesis", GenesisSchema, file);
    checkVersion("genesis", genesis);
    const trust = new Trust(sha256(file));
    for (const ledger of genesis.ledgers) trust.#add(ledger.validators, []);
    return trust;
  }

  /** Trusts what `checkpoint()` or `calltree checkpoint` wrote, and accepts the cuts in it. */
  static fromCheckpoint(text: string): Trust {
    const checkpoint = decodeText("checkpoint", CheckpointSchema, text);
    checkVersion("checkpoint", checkpoint);
    if (checkpoint.consortium.length === 0) throw new ProofError("the checkpoint names no consortium");
    const trust = new Trust(checkpoint.consortium);
    trust.#barred.load(checkpoint.barredIds);
    for (const { first, handovers, superseded } of checkpoint.ledgers) trust.#add(first, handovers, superseded);
    return trust;
  }

  #add(first: ValidatorSet | undefined, handovers: Certificate[], superseded: Certificate[] = []): void {
    if (!first) throw new ProofError("a ledger has no validators");
    if (this.#lineages.has(first.ledger)) throw new ProofError(`two ledgers are named ${quote(first.ledger)}`);
    this.#lineages.set(first.ledger, this.#branch(new Lineage(first), handovers));
    this.#superseded.set(first.ledger, superseded);
  }

  /** Returns everything that is trusted so far, as JSON. */
  checkpoint(): string {
    const ledgers = [...this.#lineages].map(([ledger, lineage]) => ({
      first: lineage.first,
      handovers: lineage.handovers(),
      superseded: this.#superseded.get(ledger),
    }));
    const barredIds = this.#barred.toBytes();
    const checkpoint = create(CheckpointSchema, { version: limits.version, consortium: this.consortium, ledgers, barredIds });
    return toJsonString(CheckpointSchema, checkpoint);
  }

  get ledgers(): string[] {
    return [...this.#lineages.keys()].sort();
  }

  /** Returns a ledger's newest known validators. */
  validators(ledger: string): ValidatorSet {
    return this.#lineage(ledger).present.set;
  }

  /** Returns the certificates that ended a ledger's epochs, from one of those on. */
  handoversFrom(ledger: string, epoch: bigint): Certificate[] {
    return this.#lineage(ledger).ended.flatMap(({ header, certificate }) => (header.epoch >= epoch ? [certificate] : []));
  }

  /** Returns a ledger's accepted cuts, oldest first, as they were signed. */
  cuts(ledger: string): Certified[] {
    return this.#lineage(ledger).ended.filter(({ header }) => header.cut);
  }

  /**
   * Returns the heights from which a ledger's blocks may differ from those that were shown under a number of cuts, because a cut
   * with that number or a lower one had a rival that has since been superseded. If the Trust has never followed that rival, it
   * cannot tell how far back that went, and the height is 1.
   */
  rivalsFrom(ledger: string, cuts: number): bigint[] {
    const own = this.cuts(ledger);
    const numberOf = ({ cut }: Header) => cut?.number ?? 0;
    const nameOf = ({ header }: Certificate) => hex(digest("cut", header));
    const namedBy = (some: Certified[]) => some.flatMap(({ header }) => header.cut?.earlier.map(hex) ?? []);
    const settled = namedBy(own.filter(({ header }) => numberOf(header) <= cuts));
    settled.push(...own.map(({ certificate }) => nameOf(certificate)));
    return namedBy(own).flatMap((name) => {
      if (cuts === 0 || settled.includes(name)) return [];
      const followed = this.#superseded.get(ledger)?.find((certificate) => nameOf(certificate) === name);
      if (!followed) return [1n];
      const rival = this.#header(ledger, followed);
      const since = [rival, ...own.map(({ header }) => header)].filter((header) => numberOf(header) >= numberOf(rival));
      return numberOf(rival) > cuts ? [] : since.map(({ height }) => height);
    });
  }

  /** Returns a ledger's latest accepted cut. */
  latestCut(ledger: string): Cut | undefined {
    const { lastCut } = this.#lineage(ledger);
    return lastCut && cutOf(lastCut);
  }

  /** Returns the digest of a ledger's latest accepted cut. */
  cutDigest(ledger: string): Uint8Array | undefined {
    const { lastCut } = this.#lineage(ledger);
    return lastCut && digest("cut", lastCut.certificate.header);
  }

  /** Keeps a rival aside as an offer. It is for one who has had it from so many validators that an honest one has entered it. */
  contest({ line, known }: RivalError): void {
    const { ledger } = line.first;
    if (!this.#offers.has(ledger) && this.#lineage(ledger).cutName === known.cutName) this.#offers.set(ledger, line);
  }

  /** Returns the latest cut of a ledger that has been shown, and not accepted. */
  unaccepted(ledger: string): UnacceptedError | undefined {
    const offer = this.#offers.get(ledger);
    if (!offer?.lastCut) return undefined;
    const known = this.#lineage(ledger);
    const rivalOf = offer.cuts === known.cuts ? known.cutName : undefined;
    return new UnacceptedError(ledger, offer.lastCut, offer.handovers(offer.lastCut.header.epoch + 1n), rivalOf);
  }

  /**
   * Follows the file of a cut, which must be signed by a majority of the validators that it retires. Its handovers take the place
   * of any others that are known, which were lost. Accepting a cut again, or one that has been superseded, changes no handover.
   *
   * The cut may have lost rejections and withdrawals. Give the ids of all such calls of yours, and no client with this Trust, or
   * with a checkpoint of it, signs them again. Otherwise a program that sends one again has it run.
   */
  accept(file: string, rejected: readonly CallId[] = []): void {
    const succession = decodeText("cut", SuccessionSchema, file);
    checkVersion("cut", succession);
    const { ledger, cut } = decode("header", HeaderSchema, succession.handovers.at(-1)?.header ?? new Uint8Array());
    if (!cut) throw new ProofError("not a cut: its last handover is none");
    const known = this.#lineage(ledger);
    const line = this.#branch(known, succession.handovers);
    checkRival(line, known);
    for (const id of rejected) this.#barred.add(id);
    if (line.cuts <= known.cuts) return;
    const left = this.cuts(ledger).flatMap((own) => (line.has(own) ? [] : own.certificate));
    this.#superseded.get(ledger)?.push(...left);
    this.#lineages.set(ledger, line);
    this.#signedBy.clear();
    if ((this.#offers.get(ledger)?.cuts ?? 0) <= line.cuts) this.#offers.delete(ledger);
  }

  /** Reports whether a call was given to `accept` as rejected or withdrawn. */
  bars(id: CallId): boolean {
    return this.#barred.has(id);
  }

  /** Returns an error if a statement's block has been lost in a cut that has been seen since. */
  lost(statement: Statement): BeyondCutError | undefined {
    const { ledger } = statement;
    if (!(statement instanceof CertifiedStatement)) return undefined;
    return (this.#offers.get(ledger) ?? this.#lineage(ledger)).lost(statement.block);
  }

  /**
   * Returns what a receipt proves, or throws a ProofError. That is an UnanchoredError if it only needs renewing, a
   * BeyondCutError if its block has been lost, and an UnacceptedError if it rests on a cut that has not been accepted.
   */
  verify(text: string): Statement {
    const receipt = decodeText("receipt", ReceiptSchema, text);
    checkVersion("receipt", receipt);
    const { ledger, proof = create(ProofSchema) } = receipt;
    const open = () => new CertifiedStatement(this.#open(ledger, { ...receipt, proofs: [proof] }), proof);
    try {
      this.follow(ledger, receipt.handovers);
    } catch (unaccepted) {
      if (!(unaccepted instanceof UnacceptedError)) throw unaccepted;
      // A receipt that was renewed after a cut carries it, and may be good without it.
      try {
        return open();
      } catch (error) {
        throw error instanceof BeyondCutError ? error : unaccepted;
      }
    }
    return open();
  }

  /** Checks an excerpt of one of a ledger's blocks, and returns a statement for each proof. */
  open(ledger: string, excerpt: Excerpt): Statement[] {
    this.follow(ledger, excerpt.handovers);
    const block = this.#open(ledger, excerpt);
    return excerpt.proofs.map((proof) => new CertifiedStatement(block, proof));
  }

  /** Checks the certificates of excerpts that are about to be opened, together, which makes opening them much quicker. */
  prepare(ledger: string, excerpts: Excerpt[]): void {
    const lineage = this.#lineage(ledger);
    const groups = new Map<string, { committee: Committee; seats: number; certificates: Certificate[] }>();
    for (const { certificate } of excerpts) {
      if (!certificate || this.#signedBy.has(keyOf(certificate))) continue;
      const { epoch } = this.#header(ledger, certificate);
      const committee = lineage.committee(epoch);
      if (!committee) continue;
      const name = `${epoch} ${certificate.signers}`;
      const group = groups.get(name) ?? { committee, seats: certificate.signers, certificates: [] };
      groups.set(name, group);
      group.certificates.push(certificate);
    }
    for (const { committee, seats, certificates } of groups.values()) {
      const names = committee.signersOfAll(seats, certificates)?.map(({ name }) => name);
      if (names) for (const certificate of certificates) this.#signedBy.set(keyOf(certificate), names);
    }
  }

  /** Is `open` for the header of an excerpt's block, which needs no proofs. */
  openHeader(ledger: string, excerpt: Excerpt): Header {
    this.follow(ledger, excerpt.handovers);
    return this.#open(ledger, excerpt).header;
  }

  /** Is `open` for the answer to a request, which retired validators could forge if they had kept their keys. */
  openFresh(ledger: string, excerpt: Excerpt): Statement[] {
    const statements = this.open(ledger, excerpt);
    if (statements.some(({ epoch }) => epoch < this.validators(ledger).epoch)) {
      throw new ProofError("it answers with the keys of an epoch that has ended");
    }
    return statements;
  }

  /**
   * Checks a ledger's handovers in order, passing over those of epochs that are known to have ended. It stops at a cut that
   * has not been accepted, with an UnacceptedError if that is well signed.
   */
  follow(ledger: string, handovers: Certificate[]): void {
    for (const certificate of handovers) {
      const [known, header] = [this.#lineage(ledger), this.#header(ledger, certificate)];
      const handover = { header, certificate };
      if (header.cut && !known.has(handover) && header.cut.number >= known.cuts) throw this.#offer(known, handovers);
      if (header.epoch < known.present.set.epoch) continue;
      if (header.cut) throw superseded();
      known.checkCuts(handover);
      this.#lineages.set(ledger, known.after(handover));
    }
  }

  /** Follows handovers, and the cuts among them, from the point at which they leave a lineage. */
  #branch(line: Lineage, handovers: Certificate[]): Lineage {
    for (const certificate of handovers) {
      const handover = { header: this.#header(line.first.ledger, certificate), certificate };
      if (!line.has(handover)) line = line.upTo(handover.header.epoch).after(handover);
    }
    return line;
  }

  /** Keeps aside the cut that some handovers lead to, and returns why they cannot be followed. */
  #offer(known: Lineage, handovers: Certificate[]): Error {
    const { ledger } = known.first;
    const offered = this.#offers.get(ledger);
    const line = this.#branch(offered ?? known, handovers); // What was offered before need not be checked again.
    checkRival(line, known);
    if (line.cuts > known.cuts && !line.signedFrom(known)) {
      return new ProofError(`a cut of ${ledger} is signed by validators that have retired`);
    }
    if (line.cuts > (offered ?? known).cuts) this.#offers.set(ledger, line);
    return this.unaccepted(ledger) ?? superseded();
  }

  #lineage(ledger: string): Lineage {
    const lineage = this.#lineages.get(ledger);
    if (!lineage) throw new ProofError(`the genesis or checkpoint has no ledger named ${quote(ledger)}`);
    return lineage;
  }

  #header(ledger: string, certificate: Certificate): Header {
    const header = decode("header", HeaderSchema, certificate.header);
    checkAddressed("header", header, this.consortium);
    if (header.ledger !== ledger) throw new ProofError(`the header is from ledger ${quote(header.ledger)}, not ${ledger}`);
    return header;
  }

  /** Checks the anchor last, so that an UnanchoredError means that nothing else is wrong. */
  #open(ledger: string, { certificate, proofs, anchor }: Pick<Excerpt, "certificate" | "proofs" | "anchor">): Block {
    if (!certificate) throw new ProofError("the certificate is missing");
    const [known, header] = [this.#lineage(ledger), this.#header(ledger, certificate)];
    const lost = this.#offers.get(ledger)?.lost({ header, certificate });
    if (lost) throw lost;
    known.checkCuts({ header, certificate });
    const end = known.end(header.epoch);
    const byCut = !!end && covers(end, certificate);
    let signedBy: string[] = [];
    try {
      if (!byCut) signedBy = this.#signers(known.upTo(header.epoch).present, certificate);
    } catch (error) {
      if (!end || !isUnlisted(end, { header, certificate }, anchor)) throw error;
    }
    if (!proofs.every((proof) => proves(proof, header.leafRoot)))
      throw new ProofError("the statement is not in the certified block");
    const block = { header, certificate, signedBy, handovers: known.handovers(header.epoch) };
    if (!end) return block;
    try {
      if (!byCut) checkAnchor(end, block, anchor);
    } catch (error) {
      if (header.cuts === known.cuts) throw error;
      // The anchor may lead to an end of the epoch that a cut has replaced, so it is as good as none.
      anchor = new Uint8Array();
      checkAnchor(end, block, anchor);
    }
    if (!byCut && anchor.length === 0) return block;
    return { ...block, ...(!byCut && { anchor }), handovers: known.handovers(end.header.epoch + 1n) };
  }

  #signers(committee: Committee, certificate: Certificate): string[] {
    const key = keyOf(certificate);
    const signedBy = this.#signedBy.get(key) ?? committee.signersOf(certificate).map((v) => v.name);
    this.#signedBy.set(key, signedBy);
    return signedBy;
  }
}

const superseded = () => new ProofError("the handovers lead through a cut that has been superseded");

function checkRival(line: Lineage, known: Lineage): void {
  if (line.cuts === known.cuts && line.cutName !== known.cutName) throw new RivalError(line, known);
}
