// Times each of the SDK's calls on a small and a large input, against real validators.
import { type Client, Draft, type Signer } from "../src/index.js";
import { collect, Devnet } from "./devnet.js";
import { foundingTrust, seededSigner, vectors } from "./vectors.js";

async function time(name: string, runs: number, work: () => unknown): Promise<void> {
  const wall: number[] = [];
  const before = process.cpuUsage();
  while (wall.length < runs) {
    const start = performance.now();
    await work();
    wall.push(performance.now() - start);
  }
  const { user, system } = process.cpuUsage(before);
  const median = wall.sort((a, b) => a - b)[runs >> 1] ?? NaN;
  console.log(`| ${name} | ${median.toFixed(2)} | ${((user + system) / 1000 / runs).toFixed(2)} |`);
}

const largeText = "x".repeat(60_000);

async function offline(): Promise<void> {
  const [trust, alice, bob] = [foundingTrust(), seededSigner("alice"), seededSigner("bob")];
  for (const [size, args] of Object.entries({ small: {}, "60 kB": { largeText }, "8,000 numbers": Array(8000).fill(123456n) })) {
    await time(`prepare, sign twice, parse: ${size}`, 51, async () => {
      const draft = Draft.prepare(trust, { method: "cash/bank.transfer", args, signers: ["alice", "bob"] });
      await Promise.all([draft.sign(alice), draft.sign(bob)]);
      return Draft.parse(trust, draft.toBytes()).args;
    });
  }
  for (const [name, receipt] of Object.entries(vectors.receipts)) {
    await time(`load the genesis and verify a receipt: ${name}`, 11, () => foundingTrust().verify(JSON.stringify(receipt)));
  }
}

async function online(scheme: string, client: Client, alice: Signer): Promise<void> {
  let notes = 0;
  const copy = (text: string) =>
    client.call({ method: "home/notes.copy", args: { key: `n${notes++}`, text, to: "away/notes.write" }, signers: [alice] });
  const keys = (count: number) => Array.from({ length: count }, (_, n) => `home/notes/alice/n${n}`);
  const { id } = await copy("");
  await time(`${scheme}: history, 2 entries`, 5, () => collect(client.history(alice, "home")));
  await time(`${scheme}: call, small`, 21, () => copy("hello"));
  await time(`${scheme}: call, 60 kB`, 11, () => copy(largeText));
  await time(`${scheme}: 5,000 calls at once`, 1, () => Promise.all(Array.from({ length: 5000 }, () => copy("hello"))));
  await time(`${scheme}: status`, 21, () => client.status(alice, { ledger: "home", id }));
  await time(`${scheme}: read, 1 key`, 21, () => client.read(alice, keys(1)));
  await time(`${scheme}: read, 5,000 keys`, 5, () => client.read(alice, keys(5000)));
  await time(`${scheme}: history, ${2 * notes} entries`, 3, () => collect(client.history(alice, "home")));
}

console.log("| what | median ms | CPU ms |\n| --- | --- | --- |");
await offline();
for (const scheme of ["ed25519", "bls"]) {
  const devnet = new Devnet();
  try {
    await devnet.startBridge("--direct", "--scheme", scheme);
    await online(scheme, await devnet.client(), await devnet.signer("alice"));
  } finally {
    await devnet.stop();
  }
}
