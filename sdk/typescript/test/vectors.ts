import { createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { createSigner, type Signer, Trust } from "../src/index.js";
import { inRepository } from "./devnet.js";

export interface CertificateJson {
  header: string;
  signers: number;
  signature: string;
}

export interface ReceiptJson {
  version: number;
  ledger: string;
  handovers?: CertificateJson[];
  certificate: CertificateJson;
  proof: { leaf: string; salt: string; index: number; path: string };
  anchor?: string;
}

/** What the Go packages sign and hash. Bytes are base64. */
export const vectors = JSON.parse(readFileSync(inRepository("receipt/testdata/vectors.json"), "utf8")) as {
  genesis: string;
  consortium: string;
  seeds: Record<"alice" | "bob", string>;
  call: Record<"encoded" | "digest" | "intent" | "signedAttempt2", string>;
  query: Record<"encoded" | "digest", string>;
  header: Record<"encoded" | "digest", string>;
  receipts: Record<"bls" | "ed25519" | "blsAfterTwoHandovers" | "ed25519AfterTwoHandovers", ReceiptJson>;
  renewedReceipts: Record<"bls" | "ed25519", ReceiptJson>;
};

export const bytes = (base64: string) => Buffer.from(base64, "base64");

export const foundingTrust = () => Trust.fromGenesis(bytes(vectors.genesis));

export function seededSigner(name: "alice" | "bob"): Signer {
  const pkcs8 = Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), bytes(vectors.seeds[name])]);
  return createSigner(name, createPrivateKey({ key: pkcs8, format: "der", type: "pkcs8" }));
}
