"""Sends a file of payments: pay.py GATEWAY-URL TOKEN-FILE PAYMENTS.csv

It keeps no record of how far it has come. Each payment has an id, so if it is killed it is simply run again.
"""

import concurrent.futures
import csv
import sys
import threading

from gateway import Gateway


def main(url, token_file, path):
    gateway = Gateway(url, token_file)
    with open(path, encoding="utf-8-sig", newline="") as file:
        calls = [
            {"id": row.pop("id"), "method": "cash/bank.transfer", "args": {**row, "amount": int(row["amount"])}}
            for row in csv.DictReader(file)
        ]

    def pay(call):
        outcome = gateway.ask("/v1/calls", call)
        with printing:
            print(outcome["id"], outcome["outcome"], outcome.get("code", ""), flush=True)
        return outcome["outcome"]

    printing = threading.Lock()
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        outcomes = list(pool.map(pay, calls))
    if splits := outcomes.count("split"):
        print(f"{splits} payments are SPLIT, and stand on some ledgers. Do not pay them again.", file=sys.stderr)
    if failures := len(outcomes) - outcomes.count("committed"):
        sys.exit(f"{failures} payments did not commit on every ledger.")


if __name__ == "__main__":
    main(*sys.argv[1:])
