// Heights are used again after a cut. A cursor's mark shows whether its block is still there, and its number of cuts says at
// which cut it was lost. One with no mark has only that number to go by.
import type { Certified } from "./anchor.js";
import type { Courier } from "./courier.js";
import { type Cursor, LostCursorError, placeOf } from "./cursor.js";
import { cutOf, forkOf } from "./cut.js";
import { CalltreeError } from "./results.js";

/** Returns an error if a place lies above where an accepted cut has ended the cursor's history. */
export function lostCursor(courier: Courier, [place, mark, cuts]: Cursor): LostCursorError | undefined {
  let end: Certified | undefined;
  const accepted = courier.trust.cuts(courier.ledger);
  for (const later of accepted) {
    const { number = 0, keptEpoch = 0n } = later.header.cut ?? {};
    // A cut that goes back to before an earlier one takes its place.
    if (number > cuts && (!end || keptEpoch <= end.header.epoch)) end = later;
  }
  if (!end) return undefined;
  // The cursor's history parts from the ledger's at that cut, at one which it has superseded, or at a fork that a cut names.
  let parted = end.header.height;
  for (const height of courier.trust.rivalsFrom(courier.ledger, cuts)) if (height < parted) parted = height;
  for (const { header } of accepted) {
    const superseded = (header.cut?.number ?? 0) <= cuts && (end.header.cut?.keptEpoch ?? 0n) <= header.epoch;
    if (superseded && header.height < parted) parted = header.height;
    const fork = (header.cut?.number ?? 0) > cuts ? forkOf(header) : 0n;
    if (fork > 0n && fork < parted) parted = fork;
  }
  const [cut, start, marked] = [cutOf(end), placeOf({ height: parted, index: 0 }), mark.length > 0];
  if (place < start) return undefined;
  // A whole cut has used no height twice, but a later one may have. If it was wrongly whole, the next handover admits the loss.
  const admitted = accepted.some(({ header }) => header.epoch === end.header.epoch + 1n && !header.cut?.whole);
  if (!marked && cut.whole && !admitted && parted === end.header.height) return lostCursor(courier, [place, mark, cut.number]);
  return marked || place > start ? new LostCursorError(courier.ledger, cut, marked, parted) : undefined;
}

/** Refuses a cursor with no mark, if its height may have been used twice. */
export function checkUnmarked(courier: Courier, cursor: Cursor): void {
  const [, mark, cuts] = cursor;
  if (cuts > courier.cuts) throw foreign(courier, `it is from after a cut that ${courier.ledger} has not had`);
  const lost = mark.length === 0 && lostCursor(courier, cursor);
  if (lost) throw lost;
}

/** Says why a ledger does not have a cursor's place. That may be a cut which the client has yet to see. */
export async function foreignCursor(courier: Courier, cursor: Cursor, why: string): Promise<CalltreeError> {
  await courier.discovery.search();
  const unaccepted = courier.trust.unaccepted(courier.ledger)?.failure();
  return unaccepted ?? lostCursor(courier, cursor) ?? forkedCursor(courier, cursor) ?? foreign(courier, why);
}

/** A later cut that has not lost a cursor's height, and yet lacks its block, has kept a fork. Nothing shows where that began. */
function forkedCursor({ trust, ledger }: Courier, [, mark, cuts]: Cursor): LostCursorError | undefined {
  const latest = trust.cuts(ledger).at(-1);
  return latest && mark.length > 0 && cutOf(latest).number > cuts
    ? new LostCursorError(ledger, cutOf(latest), true, 1n)
    : undefined;
}

function foreign({ ledger }: Courier, why: string): CalltreeError {
  return new CalltreeError("rejected", "foreign_cursor", `the cursor is not of this ledger's history: ${why}`, { ledger });
}
