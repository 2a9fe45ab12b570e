// A cut is a handover that operators sign after a ledger has lost blocks, or its quorum. Nobody follows one without being told
// to, so that no loss is missed.
import { create, toJsonString } from "@bufbuild/protobuf";
import { type Certified, checkAnchor } from "./anchor.js";
import { digest } from "./digest.js";
import { ProofError } from "./errors.js";
import { hex, same } from "./format.js";
import type { Certificate, Header } from "./gen/calltree/v1/block_pb.js";
import { SuccessionSchema } from "./gen/calltree/v1/receipt_pb.js";
import * as limits from "./limits.js";
import { CalltreeError } from "./results.js";

/** Where a ledger's history was cut. */
export interface Cut {
  /** It is short enough to compare by voice. */
  name: string;
  number: number;
  /** The last block that was kept, and its time. */
  kept: bigint;
  time: Date;
  /** Its signers say that nothing is missing. */
  whole: boolean;
}

export function cutOf({ header, certificate }: Certified): Cut {
  const { number = 0, whole = false } = header.cut ?? {};
  const name = hex(digest("cut", certificate.header).subarray(0, 8));
  return { name, number, whole, kept: header.height - 1n, time: new Date(Number(header.timeMs)) };
}

const hashBytes = 32;

/** Returns the format that a header states, or 0 for one of format 4 or earlier. */
export const formatOf = ({ stateDigest }: Header): number =>
  stateDigest.length % hashBytes === 1 ? (stateDigest.at(-1) ?? 0) : 0;

/** Reports whether a header is of format 6 or later, in which the last hash of its state's digest names the latest cut. */
const namesCuts = (header: Header) => formatOf(header) >= 6;

/** Reports whether a header is a cut that no ledger makes. Before format 6, only a whole one kept uncertified blocks. */
export function isMalformedCut(header: Header): boolean {
  const { cut, epoch, height } = header;
  if (!cut) return false;
  if (!cut.whole && cut.uncertified.length > 0 && !namesCuts(header)) return true;
  return cut.number === 0 || cut.keptEpoch > epoch || height === 0n;
}

/** Returns the digest of the ledger's latest cut before a block. It is empty before format 6, and before any cut. */
export const afterCut = (header: Header): Uint8Array =>
  header.cuts > 0 && namesCuts(header) ? header.stateDigest.subarray(-1 - hashBytes, -1) : new Uint8Array();

/** Reports whether a header follows another cut than this one, though of the same number. */
export function followsRival(end: Certified, header: Header): boolean {
  if (header.cuts !== end.header.cut?.number) return false;
  if (!namesCuts(header)) return namesCuts(end.header);
  return !same(afterCut(header), digest("cut", end.certificate.header));
}

export const supersede = "its operators must draft another cut, with `recover --supersede FILE` for each that it has not entered";

export const recoveredFrom = ({ kept, time }: Cut) => `from its block ${kept} of ${time.toISOString().replace(/\.\d+/, "")}`;

/** A ledger has gone on by a cut that the Trust has not accepted. Its signatures are good. */
export class UnacceptedError extends ProofError {
  readonly cut: Cut;
  /** What `Trust.accept` takes. */
  readonly file: string;

  constructor(
    readonly ledger: string,
    end: Certified,
    handovers: Certificate[],
    /** The name of the accepted cut, if that has the same number. The two exclude each other, so only a third can be accepted. */
    readonly rivalOf?: string,
  ) {
    const cut = cutOf(end);
    const loss = cut.whole
      ? "with nothing missing by the word of its operators"
      : "and what it confirmed after that may be lost, including any change of key or withdrawal";
    const remedy = rivalOf
      ? `that is a rival of the accepted cut ${rivalOf}, so ${supersede}`
      : `to go on, run \`calltree accept ${ledger}\` and load the checkpoint, or give this error's file to trust.accept`;
    super(`ledger ${ledger} was recovered by cut ${cut.name} ${recoveredFrom(cut)}, ${loss}: ${remedy}`);
    this.cut = cut;
    this.file = toJsonString(SuccessionSchema, create(SuccessionSchema, { version: limits.version, handovers }));
  }

  /** Returns the failure of whatever needed that ledger. */
  failure(kind: "refused" | "unknown" = "refused"): CalltreeError {
    return new CalltreeError(kind, "unaccepted_cut", this.message, { ledger: this.ledger, cause: this });
  }
}

/** A receipt is of a block that its ledger has lost. */
export class BeyondCutError extends ProofError {
  readonly cut: Cut;

  constructor({ height, ledger, epoch }: Header, end: Certified) {
    const cut = cutOf(end);
    const lost = `the ledger was recovered ${recoveredFrom(cut)}, and what later blocks of that history said no longer stands`;
    super(`block ${height} of ${ledger}, in epoch ${epoch}, is beyond the cut: ${lost}`);
    this.cut = cut;
  }
}

/** Reports whether a trusted cut stands in for a block's certificate. It does for its own, and for those that it lists. */
export function covers(end: Certified, { header }: Certificate): boolean {
  const { cut } = end.header;
  return (
    !!cut && (same(end.certificate.header, header) || cut.uncertified.some((listed) => same(listed, digest("header", header))))
  );
}

/** How many blocks a cut has room to list. */
const mostListed = 1365;

/** Reports whether an anchor stands in for a block's certificate. It does only if a trusted cut's list had no room left. */
export function isUnlisted(end: Certified, block: Certified, anchor: Uint8Array): boolean {
  if ((end.header.cut?.uncertified.length ?? 0) < mostListed || anchor.length === 0 || isBeyond(end, block)) return false;
  try {
    checkAnchor(end, block, anchor);
    return true;
  } catch {
    return false;
  }
}

/** Reports whether a handover is a cut that has lost a block of an epoch that it vouches for. */
export function isBeyond(end: Certified, { header, certificate }: Certified): boolean {
  const { cut, height } = end.header;
  if (!cut || same(end.certificate.header, certificate.header)) return false;
  if (header.epoch !== cut.keptEpoch || header.height >= height) return true;
  return height - header.height <= cut.uncertified.length && !covers(end, certificate);
}

/** Returns the height below a cut at which a history that it gives up had parted, or 0. That follows eight zeros in its nonce. */
export function forkOf({ stateDigest, height }: Header): bigint {
  if (stateDigest.length < 2 * hashBytes) return 0n;
  const nonce = new DataView(stateDigest.buffer, stateDigest.byteOffset + hashBytes, hashBytes);
  return nonce.getBigUint64(0) === 0n && nonce.getBigUint64(8) < height ? nonce.getBigUint64(8) : 0n;
}
