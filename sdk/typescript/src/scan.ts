import { type DescField, type DescMessage, ScalarType } from "@bufbuild/protobuf";

const WireType = { Varint: 0, Bit64: 1, LengthDelimited: 2, Bit32: 5 };

/** A message may have this many parts however short it is, and one more for each `bytesPerPart` of its length. */
const spareParts = 16_384;
const bytesPerPart = 32;
const deepest = 16;

/**
 * Walks an encoding before it is decoded, and throws if it has so many parts that it would take many times its size, or
 * if a field has the wrong wire type, which the decoder does not check.
 *
 * @param exact Also refuse what a decoder would pass over: unknown fields, a single field given twice, and spare bits.
 * @param certified A quorum has signed it, so it may have any number of small parts, such as the empty signatures of drafts.
 */
export function scan(schema: DescMessage, bytes: Uint8Array, exact: boolean, certified = false): void {
  new Scanner(bytes, exact, certified).message(schema, bytes.length, deepest);
}

class Scanner {
  #at = 0;
  #parts: number;

  constructor(
    private readonly bytes: Uint8Array,
    private readonly exact: boolean,
    certified: boolean,
  ) {
    this.#parts = certified ? Infinity : spareParts + bytes.length / bytesPerPart;
  }

  message(schema: DescMessage, end: number, depth: number): void {
    if (depth === 0) throw new Error("it is nested too deeply");
    const seen: unknown[] = [];
    while (this.#at < end) {
      const tag = this.#varint(schema.name);
      const [number, type] = [Math.floor(tag / 8), tag % 8];
      const field = schema.fields.find((f) => f.number === number);
      if (!field && (this.exact || tag >= 2 ** 32)) {
        throw new Error(`${schema.name} has a field ${number} that this version does not know`);
      }
      const name = `${schema.name}.${field?.name ?? number}`;
      if (field && type !== wireType(field)) throw new Error(`${name} has the wrong wire type`);
      if (this.exact && field?.fieldKind !== "list") {
        if (seen.includes(field?.oneof ?? field)) throw new Error(`${name} is given twice`);
        seen.push(field?.oneof ?? field);
      }
      if ((field?.message || field?.fieldKind === "list") && --this.#parts < 0)
        throw new Error("it has too many parts for its size");
      const length = this.#length(name, type, field);
      if (this.#at + length > end) throw new Error(`${name} is cut short`);
      if (field?.message) this.message(field.message, this.#at + length, depth - 1);
      else this.#at += length;
    }
  }

  /** Reads a value as far as its bytes, and returns how many there are. */
  #length(name: string, type: number, field: DescField | undefined): number {
    switch (type) {
      case WireType.LengthDelimited:
        return this.#varint(name);
      case WireType.Bit32:
        return 4;
      case WireType.Bit64:
        return 8;
      case WireType.Varint:
        if (this.#varint(name) > largest(field)) throw new Error(`${name} is too large for its type`);
        return 0;
      default:
        throw new Error(`${name} has the wrong wire type`);
    }
  }

  /** Reads a varint in its shortest form. The value is exact as far as any bound that it is compared with. */
  #varint(name: string): number {
    for (let value = 0, shift = 0; ; shift += 7) {
      const byte = this.bytes[this.#at++];
      if (byte === undefined || (shift > 0 && byte === 0) || (shift === 63 && byte > 1)) {
        throw new Error(`${name} is padded or cut short`);
      }
      value += (byte & 0x7f) * 2 ** shift;
      if (byte < 0x80) return value;
    }
  }
}

function wireType(field: DescField): number {
  if (field.message) return WireType.LengthDelimited;
  switch (field.scalar) {
    case ScalarType.BYTES:
    case ScalarType.STRING:
      return WireType.LengthDelimited;
    case ScalarType.FIXED64:
    case ScalarType.SFIXED64:
    case ScalarType.DOUBLE:
      return WireType.Bit64;
    case ScalarType.FIXED32:
    case ScalarType.SFIXED32:
    case ScalarType.FLOAT:
      return WireType.Bit32;
    default:
      return WireType.Varint;
  }
}

function largest(field: DescField | undefined): number {
  if (field?.enum) return 2 ** 31 - 1;
  if (field?.scalar === ScalarType.BOOL) return 1;
  return field?.scalar === ScalarType.UINT32 || field?.scalar === ScalarType.SINT32 ? 2 ** 32 - 1 : Infinity;
}
