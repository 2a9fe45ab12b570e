import { compareNumber, isInteger, isNumber } from "lossless-json";
import { invalid } from "./errors.js";
import type { Json } from "./results.js";

const decoder = new TextDecoder();
const deepest = 1000;
const loneSurrogate = /\p{Surrogate}/u;

/** Matches each string, with the colon that makes it a name, and each number. */
const tokens = /"[^"\\]*(?:\\.[^"\\]*)*"(\s*:)?|[-\d][-+.\deE]*/g;

/**
 * Reads any JSON that a ledger takes, however deep, and rounds no number. An integer is a bigint, and a fraction that a number
 * cannot hold is its digits. A name that comes twice has its last value, unless `unique` refuses that.
 */
export function decodeJson(bytes: Uint8Array, unique = false): Json {
  const numbers: string[] = [];
  let names = 0;
  // The built-in parser does not recurse, but it rounds. So it is given the place of each number instead.
  const text = decoder.decode(bytes).replace(tokens, (token, colon?: string) => {
    if (colon) names++;
    return token.startsWith('"') || !isNumber(token) ? token : String(numbers.push(token) - 1);
  });
  const root = [JSON.parse(text) as Json];
  for (const open: object[] = [root]; open.length > 0;) {
    const holder = open.pop() as Record<string, Json>;
    for (const [name, value] of Object.entries(holder)) {
      if (!Array.isArray(holder)) names--;
      if (typeof value === "number") holder[name] = exactly(numbers[value] ?? "");
      else if (typeof value === "object" && value !== null) open.push(value);
    }
  }
  if (unique && names > 0) throw new SyntaxError("the JSON gives a name twice");
  return root[0] ?? null;
}

function exactly(digits: string): Json {
  if (isInteger(digits)) return BigInt(digits);
  const number = Number(digits);
  return Number.isFinite(number) && compareNumber(digits, String(number)) === 0 ? number : digits;
}

/** Refuses any value that JSON would change, so that nobody signs what they did not mean. */
export function encodeJson(value: unknown): Uint8Array {
  return Buffer.from(write(value, []));
}

function write(value: unknown, path: string[]): string {
  switch (typeof value) {
    case "boolean":
    case "bigint":
      return String(value);
    case "number":
      if (!(Math.abs(value) <= Number.MAX_SAFE_INTEGER))
        refuse(path, `is ${value}, which is not exact as a number: use a bigint`);
      return String(value);
    case "string":
      if (loneSurrogate.test(value)) refuse(path, "has half of a character, which is not Unicode text");
      return JSON.stringify(value);
    case "object":
      return value === null ? "null" : writeObject(value, path);
    default:
      return refuse(path, `is ${value === undefined ? "undefined" : `a ${typeof value}`}, which is not JSON`);
  }
}

function writeObject(value: object, path: string[]): string {
  if (path.length > deepest) refuse(path.slice(0, 1), "contains itself, or is nested too deeply");
  const keys = Object.keys(value);
  if (Array.isArray(value)) {
    const elements = Array.from(value, (element, i) => write(element, [...path, String(i)]));
    if (keys.length > value.length) refuse(path, "is an array with named properties, which JSON would drop");
    return `[${elements.join()}]`;
  }
  if (value instanceof Date && Number.isNaN(value.getTime())) refuse(path, "is an invalid Date");
  if ("toJSON" in value && typeof value.toJSON === "function" && !ArrayBuffer.isView(value)) {
    return write((value as { toJSON(): unknown }).toJSON(), [...path, "toJSON()"]);
  }
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (kind !== "Object" || Symbol.iterator in value)
    refuse(path, `is of type ${kind}, which JSON would change: use a plain object or an array`);
  if (Reflect.ownKeys(value).length > keys.length || hidesFields(value)) refuse(path, "has properties that JSON would drop");
  const given = Object.entries(value).filter(([, member]) => member !== undefined);
  return `{${given.map(([key, member]) => `${write(key, path)}:${write(member, [...path, key])}`).join()}}`;
}

/** Reports whether an object inherits data or getters, or is of a class and shows none of what it holds. */
function hidesFields(value: object): boolean {
  for (
    let above: unknown = Object.getPrototypeOf(value);
    above && Object.getPrototypeOf(above);
    above = Object.getPrototypeOf(above)
  ) {
    const inherited = Object.values(Object.getOwnPropertyDescriptors(above));
    if (Object.keys(value).length === 0 || inherited.some((property) => typeof property.value !== "function")) return true;
  }
  return false;
}

function refuse(path: string[], complaint: string): never {
  throw invalid(`${path.length > 0 ? `argument ${path.join(".")}` : "the value of the arguments"} ${complaint}`);
}
