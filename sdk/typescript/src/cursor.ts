import { type Cut, recoveredFrom } from "./cut.js";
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
export const endOfBlock = 999_999_999;

/** Returns the same place, as one in the last block that it has passed any of. The next may not have been made yet. */
export function inLastBlock(place: Place): { height: bigint; index: number } {
  const { height, index } = positionOf(place);
  return index === 0 && height > 1n ? { height: height - 1n, index: endOfBlock } : { height, index };
}

/** Returns the height of the first block that a place has not passed all of. */
export const nextHeight = (place: Place) => heightOf(place) + (positionOf(place).index >= endOfBlock ? 1n : 0n);

/** Every block with no leaves has a root of zeros, so such a block is marked by its state digest, which covers all before it. */
export const markOf = ({ leafRoot, stateDigest }: Header) =>
  hex((leafRoot.subarray(0, markBytes).some((byte) => byte > 0) ? leafRoot : stateDigest).subarray(0, markBytes));

/** Stored cursors may have zeros for a block with no leaves, which fit any such block. */
export const hasMark = (header: Header, mark: Uint8Array) =>
  [markOf(header), hex(header.leafRoot.subarray(0, markBytes))].includes(hex(mark));

/** A place, with the mark that ties it to one history or else an empty one, and the number of the latest cut when it was made. */
export type Cursor = [Place, mark: Uint8Array, cuts: number];

export const withCuts = (cursor: string, cuts: number) => (cuts > 0 ? `${cursor}@${cuts}` : cursor);

export function parseCursor(cursor: string): Cursor {
  const pattern = /^(\d{1,19})(?:\.(\d{1,10})(?:\.([0-9a-f]{16}))?)?(?:@(\d{1,9}))?(?:-[0-9a-f]{16})?$/;
  const [, height, index = "0", mark = "", cuts = "0"] = pattern.exec(cursor) ?? [];
  if (height === undefined || Number(index) >= 2 ** 32)
    throw invalid(`cursor ${quote(cursor)} is not HEIGHT.INDEX.MARK or HEIGHT.INDEX`);
  return [placeOf({ height: BigInt(height), index: Number(index) }), Buffer.from(mark, "hex"), Number(cuts)];
}

/** A cursor of changes ends with a fingerprint of the rules by which they were shown. */
export const rulesOf = (cursor: string) => cursor.split("-")[1] ?? "";

/** A cut has lost a cursor's place. Its code is `foreign_cursor`. */
export class LostCursorError extends CalltreeError {
  /**
   * Where the lost blocks began, or the start of the block that a statement had reached, if that is earlier. A reader that undoes
   * what it took from there on, and resumes there, misses nothing.
   */
  readonly resume: string;

  constructor(
    ledger: string,
    readonly cut: Cut,
    marked: boolean,
    parted = cut.kept + 1n,
  ) {
    const resume = withCuts(`${parted}.0`, cut.number);
    const remedy = `Undo what you took from blocks after ${parted - 1n}, and resume from ${resume}`;
    const hint = marked ? "" : `. For a height or a cursor from after the cut, add @${cut.number}`;
    const reason = `the cursor is beyond the cut: ${ledger} was recovered ${recoveredFrom(cut)}. ${remedy}${hint}`;
    super("rejected", "foreign_cursor", reason, { ledger });
    this.resume = resume;
  }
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
