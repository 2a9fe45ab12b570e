import assert from "node:assert/strict";
import { test } from "node:test";
import { placeOf } from "../src/cursor.js";
import { agree as agreeOf, type Ending } from "../src/marks.js";

/** A page that ends before a height, with a byte for the mark of each of its last blocks. */
const page = (height: bigint, ...marks: number[]) => ({
  next: placeOf({ height, index: 0 }),
  marks: marks.map((mark) => Uint8Array.of(mark)),
});

const agree = <Page extends Ending>(pages: Page[]) => agreeOf(pages, 3);

test("a stretch ends where three pages give one mark", () => {
  const honest = [page(6n, 3, 4, 5), page(5n, 3, 4), page(7n, 4, 5, 6)];
  assert.deepEqual(agree([page(7n, 9, 9, 9), page(7n), ...honest]), { pages: honest, next: page(5n).next, mark: "04" });
  assert.equal(agree([page(5n, 4), page(5n, 4), page(5n, 9)]), undefined);
  assert.equal(agree([page(5n, 4), page(5n, 4), page(5n)]), undefined);
  assert.equal(agree([page(5n, 4), page(5n, 4), page(500n, 4)]), undefined);
});

test("three validators of an earlier release vouch by position, unless three others give a mark", () => {
  const unmarked = [page(5n), page(6n), page(7n)];
  assert.deepEqual(agree(unmarked), { pages: unmarked, next: page(5n).next, mark: "" });
  assert.equal(agree([...unmarked, page(5n, 4), page(5n, 4), page(5n, 4)])?.mark, "04");
});
