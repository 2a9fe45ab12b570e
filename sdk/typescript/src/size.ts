import type { ValidatorSet } from "./gen/calltree/v1/consortium_pb.js";

/** What follows from the number of a set's validators. */
export interface Size {
  seats: number;
  /** So many certify a block. The others may lie or fail. */
  quorum: number;
  /** So many include an honest one. */
  witnesses: number;
}

export function sizeOf({ validators: { length: seats } }: ValidatorSet): Size {
  const faulty = Math.floor((seats - 1) / 3);
  return { seats, quorum: seats - faulty, witnesses: faulty + 1 };
}
