import { climb, hashBytes, leafHash } from "./digest.js";
import { ProofError } from "./errors.js";
import { same } from "./format.js";
import type { Certificate, Header } from "./gen/calltree/v1/block_pb.js";

const firstFormat = 1;

/**
 * A receipt that is well signed, but was saved before a handover that the Trust has seen. The validators that retired
 * then could have signed it since, so it needs its anchor, which `Client.renew` fetches.
 */
export class UnanchoredError extends ProofError {}

/** A certificate with its decoded header. */
export interface Certified {
  header: Header;
  certificate: Certificate;
}

/**
 * Refuses a block of an epoch that has ended, unless the trusted handover that ended it vouches for it. Format 1
 * committed to nothing, so its blocks pass on their certificates alone. Only the handover can say that there were any.
 */
export function checkAnchor(handover: Certified, block: Certified, anchor: Uint8Array): void {
  const { height, ledger, epoch, version } = block.header;
  const { height: end, earlier } = handover.header;
  if (height > end) throw new ProofError(`block ${height} is signed by validators that retired at block ${end}`);
  const ended = `block ${height} of ${ledger} is from epoch ${epoch}, which has ended, and`;

  const count = earlier?.count ?? 0n;
  const index = count - (end - height);
  let vouched = false;
  if (height === end) {
    vouched = anchor.length === 0 && same(block.certificate.header, handover.certificate.header);
  } else if (!earlier || index < 0n) {
    vouched = anchor.length === 0 && version === firstFormat && (handover.header.version === firstFormat || !!earlier?.partial);
  } else if (version !== firstFormat) {
    const depth = (index ^ count).toString(2).length - 1;
    if (anchor.length === 0 && depth > 0) {
      const remedy = "fetch its anchor with `calltree renew` or the client's renew, or else trust the genesis alone";
      throw new UnanchoredError(
        `${ended} it has no anchor, so validators that have retired could have signed it since: ${remedy}`,
      );
    }
    const smaller = BigInt.asUintN(depth, count).toString(2).replaceAll("0", "").length;
    const peak = earlier.peaks.subarray(smaller * hashBytes, (smaller + 1) * hashBytes);
    const leaf = leafHash(new Uint8Array(), block.certificate.header);
    vouched = anchor.length === depth * hashBytes && same(climb(leaf, index, anchor), peak);
  }
  if (!vouched) throw new ProofError(`${ended} the handover that ended the epoch does not vouch for it`);
}
