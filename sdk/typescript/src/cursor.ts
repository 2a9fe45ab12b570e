import { invalid, quote } from "./errors.js";
import { hex } from "./format.js";
import type { Header } from "./gen/calltree/v1/block_pb.js";
import { CalltreeError, type Statement } from "./results.js";

/** A place in a ledger's history, as one number that sorts: the height, and then 32 bits of index. */
export type Place = bigint;

export const placeOf = ({ height, index }: { height: bigint; index: number }): Place => (height << 32n) + BigInt(index);
export const heightOf = (place: Place) => place >> 32n;
export const positionOf = (place: Place) => ({ height: heightOf(place), index: Number(BigInt.asUintN(32, place)) });
export const ascending = (a: bigint, b: bigint) => Number(a > b) - Number(a < b);
const markBytes = 8;
const endOfBlock = 999_999_999;

/** Returns the same place, as one in the last block that it has passed any of. The next may not have been made yet. */
export function inLastBlock(place: Place): { height: bigint; index: number } {
  const { height, index } = positionOf(place);
  return index === 0 && height > 1n ? { height: height - 1n, index: endOfBlock } : { height, index };
}

/** Every block with no leaves has a root of zeros, so such a block is marked by its state digest, which covers all before it. */
export const markOf = ({ leafRoot, stateDigest }: Header) =>
  hex((leafRoot.subarray(0, markBytes).some((byte) => byte > 0) ? leafRoot : stateDigest).subarray(0, markBytes));

/** Stored cursors may have zeros for a block with no leaves, which fit any such block. */
export const hasMark = (header: Header, mark: Uint8Array) =>
  [markOf(header), hex(header.leafRoot.subarray(0, markBytes))].includes(hex(mark));

/** A cursor's mark is the start of a digest of its block. It ties the cursor to one history, and may be left out. */
export function parseCursor(cursor: string): [Place, mark: Uint8Array] {
  const [, height, index = "0", mark = ""] = /^(\d{1,19})(?:\.(\d{1,10})(?:\.([0-9a-f]{16}))?)?$/.exec(cursor) ?? [];
  if (height === undefined || Number(index) >= 2 ** 32)
    throw invalid(`cursor ${quote(cursor)} is not HEIGHT.INDEX.MARK or HEIGHT.INDEX`);
  return [placeOf({ height: BigInt(height), index: Number(index) }), Buffer.from(mark, "hex")];
}

export function foreignCursor(ledger: string, why: string): CalltreeError {
  const reason = `the cursor is from another ledger, or from before a restore: ${why}`;
  return new CalltreeError("rejected", "foreign_cursor", reason, { ledger });
}

/** A certified place in a ledger's history. */
export interface Moment {
  /** The last block that the moment includes. */
  height: bigint;
  /** That block's time. A statement that begins at a height with no mark does not learn it. */
  time?: Date;
  /** Begins a statement there, with nothing missed or counted twice. */
  cursor: string;
}

export function momentAfter({ height, time, next }: Statement): Moment {
  return { height, time, cursor: next };
}
