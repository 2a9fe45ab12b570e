import { isInteger, parse, stringify } from "lossless-json";
import { invalid } from "./errors.js";

/** A JSON value. Every integer is a bigint, so that amounts are exact. */
export type Json = null | boolean | string | bigint | number | Json[] | { [key: string]: Json };

const decoder = new TextDecoder();

export function decodeJson(bytes: Uint8Array): Json {
  return parse(decoder.decode(bytes), null, (digits) => (isInteger(digits) ? BigInt(digits) : Number(digits))) as Json;
}

/** Refuses a number that has already lost digits, so that nobody signs an amount that they did not mean. */
export function encodeJson(value: unknown): Uint8Array {
  const text = stringify(value, (key, member) => {
    if (typeof member === "number" && !(Math.abs(member) <= Number.MAX_SAFE_INTEGER)) {
      throw invalid(`argument ${key} is ${member}, which is not exact as a number: use a bigint`);
    }
    return member;
  });
  if (text === undefined) throw invalid("the arguments are not JSON");
  return Buffer.from(text);
}
