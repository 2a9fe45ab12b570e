import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium } from "playwright-core";

export function launchChromium(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find((path) => existsSync(path));
  if (!executablePath) throw new Error("put chromium on the PATH, or set CHROMIUM to a browser like it");
  return chromium.launch({ executablePath, args: ["--disable-quic"] });
}

/** Finds the explorer's address in what a command printed. */
export function explorerIn(printed: string): string {
  const url = /^Explorer (\S+)$/m.exec(printed)?.[1];
  if (!url) throw new Error(`no explorer is named in:\n${printed}`);
  return url;
}
