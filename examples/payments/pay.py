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
        return outcome["outcome"] == "committed"

    printing = threading.Lock()
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        if failures := list(pool.map(pay, calls)).count(False):
            sys.exit(f"{failures} payments did not commit.")


if __name__ == "__main__":
    main(*sys.argv[1:])
