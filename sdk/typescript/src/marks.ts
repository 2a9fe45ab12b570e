import { ascending, inLastBlock, type Place } from "./cursor.js";
import { hex } from "./format.js";

// A cut may put other blocks under a reader at any moment. So a reader accepts a stretch only if f + 1 validators give the
// same mark for the block in which it ends, and its next request has that mark, which each validator checks as it reads. One of
// them is honest, so every stretch is of the same history as the one before it, however long the reader has stood still.
//
// Validators of earlier releases give no marks. Enough of those vouch for a stretch by its position alone.

/** Where a validator's page ends, and the marks of the last blocks that it covers. */
export interface Ending {
  next: Place;
  marks: Uint8Array[];
}

/** Enough pages that reach a place with the same mark. */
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

export function agreeAt<Page extends Ending>(pages: Page[], witnesses: number, next: Place): Agreement<Page> | undefined {
  const marks = pages.map((page) => markAt(page, next));
  const vouched = marks.filter((mark) => marks.filter((other) => other === mark).length >= witnesses);
  const mark = vouched.find(Boolean) ?? vouched.find((mark) => mark === "");
  return mark === undefined ? undefined : { pages: pages.filter((_, n) => marks[n] === mark), next, mark };
}

/** Returns the agreement at the furthest end of a page at which there is one. */
export function agree<Page extends Ending>(pages: Page[], witnesses: number): Agreement<Page> | undefined {
  const ends = pages.map(({ next }) => next).sort((a, b) => ascending(b, a));
  return ends.map((next) => agreeAt(pages, witnesses, next)).find(Boolean);
}
