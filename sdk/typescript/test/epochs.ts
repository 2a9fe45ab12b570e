// Reads receipts, and prints the first of each epoch once it has verified against a genesis. tools/resize.sh runs it.
import { createInterface } from "node:readline";
import { fromBinary } from "@bufbuild/protobuf";
import { HeaderSchema } from "../src/gen/calltree/v1/block_pb.js";
import { Trust } from "../src/index.js";

const seen = new Set<bigint>();
for await (const line of createInterface(process.stdin)) {
  const { certificate } = JSON.parse(line) as { certificate: { header: string } };
  const { epoch } = fromBinary(HeaderSchema, Buffer.from(certificate.header, "base64"));
  if (seen.has(epoch)) continue;
  seen.add(epoch);
  (await Trust.load(process.argv[2] ?? "")).verify(line);
  console.log(line);
}
