import { create, toJsonString } from "@bufbuild/protobuf";
import { markOf, withCuts } from "./cursor.js";
import { formatOf } from "./cut.js";
import { decode } from "./format.js";
import { type Certificate, type Header, type Leaf, LeafSchema, type Proof } from "./gen/calltree/v1/block_pb.js";
import { ReceiptSchema } from "./gen/calltree/v1/receipt_pb.js";
import { decodeJson } from "./json.js";
import * as limits from "./limits.js";
import { CertifiedOutcome } from "./outcome.js";
import type { ContractEvent, Outcome, Statement } from "./results.js";

/** A block whose certificate has been checked. */
export interface Block {
  header: Header;
  certificate: Certificate;
  /** Those that lead from the first trusted epoch to the block's. If there is an anchor, it was checked against one more. */
  handovers: Certificate[];
  anchor?: Uint8Array;
  signedBy: readonly string[];
}

export class CertifiedStatement implements Statement {
  readonly #block: Block;
  readonly proof: Proof;
  readonly leaf: Leaf["statement"];
  readonly ledger: string;
  readonly epoch: bigint;
  readonly height: bigint;
  readonly time: Date;
  readonly index: number;
  readonly signedBy: readonly string[];

  constructor(block: Block, proof: Proof) {
    this.#block = block;
    this.proof = proof;
    this.leaf = decode("statement", LeafSchema, proof.leaf, true).statement;
    this.ledger = block.header.ledger;
    this.epoch = block.header.epoch;
    this.height = block.header.height;
    this.time = new Date(Number(block.header.timeMs));
    this.index = proof.index;
    this.signedBy = block.signedBy;
  }

  get block(): Block {
    return this.#block;
  }

  get outcome(): Outcome | undefined {
    return this.leaf.case === "outcome" ? new CertifiedOutcome(this.leaf.value, this) : undefined;
  }

  get event(): ContractEvent | undefined {
    if (this.leaf.case !== "event") return undefined;
    const { root, signers, id, contract, name, data, parties } = this.leaf.value;
    return { root, signers, id, contract, name, data: decodeJson(data), ...(parties.length > 0 && { parties }) };
  }

  get next(): string {
    const { header } = this.#block;
    return withCuts(`${this.height}.${this.index + 1}.${markOf(header)}`, header.cuts);
  }

  receipt(): string {
    const { handovers, certificate, anchor } = this.#block;
    const receipt = { version: limits.version, ledger: this.ledger, handovers, certificate, proof: this.proof, anchor };
    return toJsonString(ReceiptSchema, create(ReceiptSchema, receipt));
  }
}

export const headerOf = (statement: Statement): Header | undefined =>
  statement instanceof CertifiedStatement ? statement.block.header : undefined;

/** Reports whether a statement is from a block of that format, or of a later one. */
export const hasFormat = (statement: Statement, format: number): boolean =>
  statement instanceof CertifiedStatement && formatOf(statement.block.header) >= format;
