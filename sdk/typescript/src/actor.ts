import type { Actor as Sent, Authority } from "./gen/calltree/v1/delegate_pb.js";
import type { Actor } from "./results.js";

export const authorityOf = (authority?: Authority) => ({
  roles: authority?.roles ?? [],
  limits: Object.fromEntries((authority?.limits ?? []).map(({ name, most }) => [name, most])),
});

export function actorOf({ member, name, publicKey, authority, besideMember }: Sent): Actor {
  return { member, name, publicKey, ...authorityOf(authority), besideMember };
}

/** Reads a trace's mark, which is member/name/key/authority/beside. */
export function markedActors(mark: string): Actor[] {
  const [member, name, key, authority = "", beside] = mark.split("/");
  if (!member || !name || !key) return [];
  const roles: string[] = [];
  const limits: [string, bigint][] = [];
  for (const word of authority.split(",").filter(Boolean)) {
    const [named = "", most] = word.split("=");
    if (most === undefined) roles.push(named);
    else limits.push([named, BigInt(most)]);
  }
  const publicKey = new Uint8Array(Buffer.from(key, "hex"));
  return [{ member, name, publicKey, roles, limits: Object.fromEntries(limits), besideMember: Boolean(beside) }];
}
