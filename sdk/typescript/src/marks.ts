import { ascending, inLastBlock, type Place } from "./cursor.js";
import { hex } from "./format.js";
import * as limits from "./limits.js";

// A restore may put other blocks under a reader at any moment. So a reader accepts a stretch only if three validators give the
// same mark for the block in which it ends, and its next request has that mark, which each validator checks as it reads. One of
// the three is honest, so every stretch is of the same history as the one before it, however long the reader has stood still.
//
// Validators of earlier releases give no marks. Three of those vouch for a stretch by its position alone.

/** Where a validator's page ends, and the marks of the last blocks that it covers. */
export interface Ending {
  next: Place;
  marks: Uint8Array[];
}

/** Three or more pages that reach a place with the same mark. */
export interface Agreement<Page> {
  pages: Page[];
  next: Place;
  mark: string;
}

function markAt({ next, marks }: Ending, place: Place): string | undefined {
  if (next < place) return undefined;
  if (marks.length === 0) return "";
  const mark = marks.at(-1 - Number(inLastBlock(next).height - inLastBlock(place).height));
  return mark && hex(mark);
}

export function agreeAt<Page extends Ending>(pages: Page[], next: Place): Agreement<Page> | undefined {
  const marks = pages.map((page) => markAt(page, next));
  const vouched = marks.filter((mark) => marks.filter((other) => other === mark).length >= limits.witnesses);
  const mark = vouched.find(Boolean) ?? vouched.find((mark) => mark === "");
  return mark === undefined ? undefined : { pages: pages.filter((_, n) => marks[n] === mark), next, mark };
}

/** Returns the agreement at the furthest end of a page at which there is one. */
export function agree<Page extends Ending>(pages: Page[]): Agreement<Page> | undefined {
  const ends = pages.map(({ next }) => next).sort((a, b) => ascending(b, a));
  return ends.map((next) => agreeAt(pages, next)).find(Boolean);
}
