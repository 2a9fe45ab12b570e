import { create, toJsonString } from "@bufbuild/protobuf";
import { markOf } from "./cursor.js";
import { decode } from "./format.js";
import { type Certificate, type Header, type Leaf, LeafSchema, type Proof } from "./gen/calltree/v1/block_pb.js";
import { ReceiptSchema } from "./gen/calltree/v1/receipt_pb.js";
import { decodeJson, type Json } from "./json.js";
import * as limits from "./limits.js";
import { Outcome } from "./outcome.js";

/** A block whose certificate has been checked. */
export interface Block {
  header: Header;
  certificate: Certificate;
  /** Those that lead from the first trusted epoch to the block's. If there is an anchor, it was checked against one more. */
  handovers: Certificate[];
  anchor?: Uint8Array;
  signedBy: readonly string[];
}

/** What a contract emitted in a tree that committed. */
export interface ContractEvent {
  /** The call that it was part of: its root ledger, its signers and its id. */
  root: string;
  signers: string[];
  id: string;
  contract: string;
  name: string;
  data: Json;
  /** Set if the event is shown to members who did not sign. They learn only the submitter, of all the signers. */
  parties?: string[];
}

/** One thing that a ledger has certified. Only a Trust makes one. */
export class Statement {
  readonly #block: Block;
  readonly proof: Proof;
  readonly leaf: Leaf["statement"];
  readonly ledger: string;
  readonly epoch: bigint;
  readonly height: bigint;
  /** The ledger's time in that block. */
  readonly time: Date;
  /** Its place in the block. */
  readonly index: number;
  /** The names of the validators that signed the block. */
  readonly signedBy: readonly string[];

  constructor(block: Block, proof: Proof) {
    this.#block = block;
    this.proof = proof;
    this.leaf = decode("statement", LeafSchema, proof.leaf).statement;
    this.ledger = block.header.ledger;
    this.epoch = block.header.epoch;
    this.height = block.header.height;
    this.time = new Date(Number(block.header.timeMs));
    this.index = proof.index;
    this.signedBy = block.signedBy;
  }

  get outcome(): Outcome | undefined {
    return this.leaf.case === "outcome" ? new Outcome(this.leaf.value, this) : undefined;
  }

  get event(): ContractEvent | undefined {
    if (this.leaf.case !== "event") return undefined;
    const { root, signers, id, contract, name, data, parties } = this.leaf.value;
    return { root, signers, id, contract, name, data: decodeJson(data), ...(parties.length > 0 && { parties }) };
  }

  /** The cursor that resumes a ledger's history after this statement. */
  get next(): string {
    return `${this.height}.${this.index + 1}.${markOf(this.#block.header)}`;
  }

  /** Returns the evidence for the statement, as one line of JSON, for anyone who has the genesis. */
  receipt(): string {
    const { handovers, certificate, anchor } = this.#block;
    const receipt = { version: limits.version, ledger: this.ledger, handovers, certificate, proof: this.proof, anchor };
    return toJsonString(ReceiptSchema, create(ReceiptSchema, receipt));
  }
}
