import type { Fault } from "./gen/calltree/v1/call_pb.js";
import { sentences } from "./gen/sentences.js";

/** Words a fault. A ledger certifies only its cause and details, and a cause that is not known here is shown by its name. */
export function reasonOf({ cause, details, reason }: Fault): string {
  if (!cause) return reason;
  const parts = Object.hasOwn(sentences, cause) ? sentences[cause]?.split("%s") : undefined;
  if (parts === undefined || details.length < parts.length - 1) return [cause, ...details].join(": ");
  // Any further details are the ledgers that passed the fault on.
  const own = details.slice(0, parts.length - 1);
  const sentence = parts.map((part, n) => part.replaceAll("%%", "%") + (own[n] ?? "")).join("");
  return [sentence, ...details.slice(own.length)].join(", says ledger ");
}
