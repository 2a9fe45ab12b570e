import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Client, type ClientOptions, loadSigner, Trust } from "../src/index.js";

export const run = promisify(execFile);

/** Returns the path of a file in the repository. */
export function inRepository(path: string): string {
  return fileURLToPath(new URL(`../../../../${path}`, import.meta.url));
}

const program = inRepository("bin/calltree");

/** Real validator processes, in a scratch folder. It needs `make build`. */
export class Devnet {
  readonly scratch = mkdtempSync(join(tmpdir(), "calltree-sdk-"));
  readonly dir = join(this.scratch, "network");
  readonly genesis = join(this.dir, "genesis.pb");
  /** A cache folder of its own keeps it from becoming the user's default devnet. */
  readonly #env = { ...process.env, HOME: this.scratch, XDG_CACHE_HOME: this.scratch };
  readonly #processes: ChildProcess[] = [];
  readonly #clients: Client[] = [];

  /** Starts Harbourline, unless the flags say otherwise, and returns what the devnet printed. */
  start(...flags: string[]): Promise<string> {
    return this.background("validators are ready", "devnet", "--dir", this.dir, ...flags);
  }

  /** Starts two ledgers with the token bridge and the notes contract. */
  async startBridge(...flags: string[]): Promise<string> {
    const printed = await this.start("--ledgers", "home,away", "--members", "alice,bob,carol,issuer", ...flags);
    await this.cli("devnet", "deploy", "home", inRepository("examples/bridge/token.star"));
    await this.cli("devnet", "deploy", "away", inRepository("examples/bridge/wrapped.star"));
    for (const ledger of ["home", "away"]) {
      await this.cli("devnet", "deploy", ledger, inRepository("sdk/typescript/test/contracts/notes.star"));
    }
    await this.cli("health", "--wait", "1m");
    return printed;
  }

  /** Starts a command that runs until the devnet stops, and returns its output up to the line with some text. */
  async background(ready: string, ...args: string[]): Promise<string> {
    const child = spawn(program, args, { env: this.#env, stdio: ["ignore", "pipe", "inherit"] });
    this.#processes.push(child);
    process.once("exit", () => child.kill());
    await once(child, "spawn");
    let printed = "";
    for await (const line of createInterface(child.stdout)) {
      printed += line + "\n";
      if (line.includes(ready)) break;
    }
    child.stdout.resume();
    if (!printed.includes(ready)) throw new Error(`calltree ${args.join(" ")} ended after:\n${printed}`);
    return printed;
  }

  async cli(...args: string[]): Promise<string> {
    return (await run(program, [...args, "--network", this.dir], { env: this.#env })).stdout;
  }

  signer(name: string) {
    return loadSigner(name, join(this.dir, "members", `${name}.key`));
  }

  /** Returns a new client, which by default knows only the genesis. */
  async client(options: Partial<ClientOptions> = {}): Promise<Client> {
    const client = new Client({ trust: await Trust.load(this.genesis), ...options });
    this.#clients.push(client);
    return client;
  }

  /** Ends its processes, and leaves its folder for another start. */
  async halt(): Promise<void> {
    await Promise.all(this.#processes.filter((child) => child.kill()).map((child) => once(child, "exit")));
  }

  async stop(): Promise<void> {
    for (const client of this.#clients) client.close();
    await this.halt();
    await rm(this.scratch, { recursive: true });
  }
}

export async function collect<T>(items: AsyncIterable<T>): Promise<T[]> {
  const all: T[] = [];
  for await (const item of items) all.push(item);
  return all;
}
