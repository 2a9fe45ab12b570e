#!/usr/bin/env python3
"""Cuts the power to all seven validators of each ledger in turn, under load. It needs root, Linux and mkfs.ext4.

    unshare --mount tools/power-loss.py FOLDER [RATE [BENCH FLAGS...]]

Each ledger's validators are moved onto a file system of their own, in an image in FOLDER. Whenever the workload kills
a ledger, its file system is shut down without flushing anything, and mounted again, which drops all that was not
synced. The workload, history and state are left in FOLDER, and the exit code is that of `calltree bench`.
"""
import fcntl
import json
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

CALLTREE = Path(__file__).resolve().parent.parent / "bin" / "calltree"
LEDGERS = ["cash", "title", "customs", "insurance", "fx", "pool"]
MOVE_MS, FIRST_CUT_MS, TURN_MS, DOWN_MS = 500, 9000, 7000, 2000
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def outage(ledger, at_ms):
    return [{"at_ms": at_ms, "fault": "kill", "ledger": ledger, "validator": "all"},
            {"at_ms": at_ms + DOWN_MS, "fault": "recover", "ledger": ledger}]


def write_workload(path, rate):
    duration = f"{FIRST_CUT_MS + len(LEDGERS) * TURN_MS}ms"
    lines = [json.loads(line) for line in run(CALLTREE, "workload", "--rate", rate, "--duration", duration).splitlines()]
    for turn, ledger in enumerate(LEDGERS):
        lines += outage(ledger, MOVE_MS) + outage(ledger, FIRST_CUT_MS + turn * TURN_MS)
    lines.sort(key=lambda line: line.get("at_ms", -1))
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


class Disk:
    def __init__(self, folder, ledger):
        self.image, self.mounted = folder / f"{ledger}.img", folder / ledger
        self.validators, self.ledger = folder / "net" / "validators", ledger
        self.mounted.mkdir()
        run("mkfs.ext4", "-q", self.image, "8G")
        self.mount()

    def mount(self):
        run("mount", "-o", "loop", self.image, self.mounted)

    def await_validators(self, bench, count):
        pattern = f"{self.validators}/{self.ledger}-"
        while len(subprocess.run(["pgrep", "-f", pattern], stdout=subprocess.PIPE).stdout.split()) != count:
            if bench.poll() is not None:
                sys.exit("bench ended before every ledger had lost power")
            time.sleep(0.05)

    def move_in(self):
        for validator in sorted(self.validators.glob(f"{self.ledger}-*")):
            run("mv", validator, self.mounted)
            validator.symlink_to(self.mounted / validator.name)
        run("sync", "--file-system", self.mounted)

    def sizes(self):
        return {path: path.stat().st_size for path in self.mounted.rglob("*") if path.is_file()}

    def cut(self):
        began, canary = time.monotonic(), self.mounted / "unsynced"
        canary.write_text("this must be lost")
        before = self.sizes()
        if not self.mounted.is_mount():
            sys.exit(f"{self.mounted} is not a file system of its own")
        descriptor = os.open(self.mounted, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        # A killed process leaves the process list a moment before its files are closed.
        while subprocess.run(["umount", self.mounted], stderr=subprocess.DEVNULL).returncode != 0:
            if time.monotonic() - began > DOWN_MS / 1000:
                sys.exit(f"{self.mounted} is still in use")
            time.sleep(0.02)
        self.mount()
        after = self.sizes()
        if after.get(canary):
            sys.exit("an unsynced write survived, so this was no power loss")
        lost = sum(size - after.get(path, 0) for path, size in before.items())
        print(f"{self.ledger} lost power, and {lost} bytes from the ends of its files", flush=True)


def main(folder, rate="2000", *flags):
    folder = Path(folder).resolve()
    folder.mkdir()
    write_workload(folder / "workload.jsonl", rate)
    disks = [Disk(folder, ledger) for ledger in LEDGERS]
    files = [part for name in ("workload", "history", "state") for part in (f"--{name}", folder / f"{name}.jsonl")]
    with subprocess.Popen([CALLTREE, "bench", "--dir", folder / "net", *files, *flags]) as bench:
        try:
            for count in (7, 0):
                for disk in disks:
                    disk.await_validators(bench, count)
            for disk in disks:
                disk.move_in()
            for disk in disks:
                disk.await_validators(bench, 7)
                disk.await_validators(bench, 0)
                disk.cut()
            return bench.wait()
        finally:
            bench.terminate()


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 1 else __doc__)
