import { create, toBinary } from "@bufbuild/protobuf";
import { digest } from "./digest.js";
import { PermitSchema, type SignedPermit, SignedPermitSchema } from "./gen/calltree/v1/api_pb.js";
import * as limits from "./limits.js";
import type { Asker } from "./query.js";
import { signatureOf, signedInTime } from "./signer.js";

const lifeMs = 5 * 60_000;

/** Shows a validator who is asking, for one of the methods that are not ordered. */
export async function signPermit({ courier, signer, signal }: Asker, method: string): Promise<SignedPermit> {
  const { trust, ledger } = courier;
  const expiresMs = BigInt(Date.now() + lifeMs);
  const terms = { version: limits.version, consortium: trust.consortium, ledger, signer: signer.name, expiresMs, method };
  const permit = toBinary(PermitSchema, create(PermitSchema, terms));
  return create(SignedPermitSchema, {
    permit,
    signature: await signedInTime(signatureOf(signer, digest("permit", permit)), signal),
  });
}
