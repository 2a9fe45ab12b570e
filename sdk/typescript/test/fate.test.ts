import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fateOf } from "../src/booked.js";
import { Booking } from "../src/gen/calltree/v1/port_pb.js";
import { inRepository } from "./devnet.js";

const said = new Map(
  Object.entries({ booked: Booking.BOOKED, pending: Booking.PENDING, split: Booking.SPLIT, doubted: Booking.DOUBTED }),
);

test("the ports' words give the same fate as in Go", () => {
  const cases = JSON.parse(readFileSync(inRepository("client/testdata/fates.json"), "utf8")) as {
    words: string[];
    fate: string;
  }[];
  for (const { words, fate } of cases) {
    const orders = words.map((id) => ({ port: "cash/core", id }));
    const { booked, failure } = fateOf(
      orders,
      words.map((word) => said.get(word) ?? word),
    );
    assert.equal(failure?.kind ?? (booked ? "booked" : "pending"), fate, words.join());
  }
});
