import { readFile } from "node:fs/promises";
import { create, toJsonString } from "@bufbuild/protobuf";
import { LRUCache } from "lru-cache";
import { type Certified, checkAnchor } from "./anchor.js";
import { Committee } from "./committee.js";
import { proves, sha256 } from "./digest.js";
import { describe, ProofError, quote } from "./errors.js";
import { checkAddressed, checkVersion, decode, decodeText, hex } from "./format.js";
import type { Excerpt } from "./gen/calltree/v1/api_pb.js";
import { type Certificate, type Header, HeaderSchema, ProofSchema } from "./gen/calltree/v1/block_pb.js";
import { GenesisSchema, type ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";
import { CheckpointSchema, ReceiptSchema } from "./gen/calltree/v1/receipt_pb.js";
import * as limits from "./limits.js";
import type { Statement } from "./results.js";
import { checkSeats } from "./seats.js";
import { type Block, CertifiedStatement } from "./statement.js";

const rememberedCertificates = 4096;
const keyOf = ({ signers, header, signature }: Certificate) => `${signers} ${hex(sha256(sha256(header), signature))}`;

/** A ledger's epochs, oldest first. Each that has ended has its handover. */
interface Lineage {
  first: ValidatorSet;
  ended: ({ committee: Committee } & Certified)[];
  present: Committee;
}

/** What is known about each ledger's validators. It needs no network, and grows with every handover that it is shown. */
export class Trust {
  readonly #lineages = new Map<string, Lineage>();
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

  /** Trusts what `checkpoint()` or `calltree checkpoint` wrote. */
  static fromCheckpoint(text: string): Trust {
    const checkpoint = decodeText("checkpoint", CheckpointSchema, text);
    checkVersion("checkpoint", checkpoint);
    if (checkpoint.consortium.length === 0) throw new ProofError("the checkpoint names no consortium");
    const trust = new Trust(checkpoint.consortium);
    for (const { first, handovers } of checkpoint.ledgers) trust.#add(first, handovers);
    return trust;
  }

  #add(first: ValidatorSet | undefined, handovers: Certificate[]): void {
    if (!first) throw new ProofError("a ledger has no validators");
    if (this.#lineages.has(first.ledger)) throw new ProofError(`two ledgers are named ${quote(first.ledger)}`);
    this.#lineages.set(first.ledger, { first, ended: [], present: new Committee(first) });
    this.follow(first.ledger, handovers);
  }

  /** Returns everything that is trusted so far, as JSON. */
  checkpoint(): string {
    const ledgers = [...this.#lineages.values()].map(({ first, ended }) => ({
      first,
      handovers: ended.map((e) => e.certificate),
    }));
    const checkpoint = create(CheckpointSchema, { version: limits.version, consortium: this.consortium, ledgers });
    return toJsonString(CheckpointSchema, checkpoint);
  }

  get ledgers(): string[] {
    return [...this.#lineages.keys()].sort();
  }

  /** Returns a ledger's newest known validators. */
  validators(ledger: string): ValidatorSet {
    return this.#lineage(ledger).present.set;
  }

  /** Returns what a receipt proves, or throws a ProofError. That is an UnanchoredError if it only needs renewing. */
  verify(text: string): Statement {
    const receipt = decodeText("receipt", ReceiptSchema, text);
    checkVersion("receipt", receipt);
    this.follow(receipt.ledger, receipt.handovers);
    const { proof = create(ProofSchema) } = receipt;
    return new CertifiedStatement(this.#open(receipt.ledger, { ...receipt, proofs: [proof] }), proof);
  }

  /** Checks an excerpt of one of a ledger's blocks, and returns a statement for each proof. */
  open(ledger: string, excerpt: Excerpt): Statement[] {
    this.follow(ledger, excerpt.handovers);
    const block = this.#open(ledger, excerpt);
    return excerpt.proofs.map((proof) => new CertifiedStatement(block, proof));
  }

  /** Checks the certificates of excerpts that are about to be opened, together, which makes opening them much quicker. */
  prepare(ledger: string, excerpts: Excerpt[]): void {
    const { ended, present } = this.#lineage(ledger);
    const groups = new Map<string, { committee: Committee; seats: number; certificates: Certificate[] }>();
    for (const { certificate } of excerpts) {
      if (!certificate || this.#signedBy.has(keyOf(certificate))) continue;
      const { epoch } = this.#header(ledger, certificate);
      const committee = [present, ...ended.map((e) => e.committee)].find(({ set }) => set.epoch === epoch);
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

  /** Checks a ledger's handovers in order, passing over those of epochs that are known to have ended. */
  follow(ledger: string, handovers: Certificate[]): void {
    const lineage = this.#lineage(ledger);
    for (const handover of handovers) {
      const header = this.#header(ledger, handover);
      const { epoch, next } = header;
      if (epoch < lineage.present.set.epoch) continue;
      if (next?.ledger !== ledger || next.epoch !== epoch + 1n) {
        throw new ProofError("the handover does not name the next epoch's validators");
      }
      this.#block(ledger, handover);
      const successors = new Committee(next);
      checkSeats(next, lineage.present.set);
      lineage.ended.push({ committee: lineage.present, certificate: handover, header });
      lineage.present = successors;
    }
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

  #block(ledger: string, certificate: Certificate | undefined): Block {
    if (!certificate) throw new ProofError("the certificate is missing");
    const { first, ended, present } = this.#lineage(ledger);
    const header = this.#header(ledger, certificate);
    if (header.epoch < first.epoch || header.epoch > present.set.epoch) {
      const known = `only ${first.epoch} to ${present.set.epoch} are known`;
      throw new ProofError(`the block is from epoch ${header.epoch} of ${ledger}, and ${known}`);
    }
    const age = Number(header.epoch - first.epoch);
    const past = ended[age];
    const key = keyOf(certificate);
    const signedBy = this.#signedBy.get(key) ?? (past?.committee ?? present).signersOf(certificate).map((v) => v.name);
    this.#signedBy.set(key, signedBy);
    return { header, certificate, signedBy, handovers: ended.slice(0, age).map((e) => e.certificate) };
  }

  /** Checks the anchor last, so that an UnanchoredError means that nothing else is wrong. */
  #open(ledger: string, { certificate, proofs, anchor }: Pick<Excerpt, "certificate" | "proofs" | "anchor">): Block {
    const block = this.#block(ledger, certificate);
    if (!proofs.every((proof) => proves(proof, block.header.leafRoot))) {
      throw new ProofError("the statement is not in the certified block");
    }
    const end = this.#lineage(ledger).ended[block.handovers.length];
    if (!end) return block;
    checkAnchor(end, block, anchor);
    return anchor.length > 0 ? { ...block, anchor, handovers: [...block.handovers, end.certificate] } : block;
  }
}
