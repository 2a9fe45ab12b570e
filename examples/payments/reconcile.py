"""Keeps a payee's books in SQLite, and reconciles them with the ledger.

reconcile.py GATEWAY-URL TOKEN-FILE BOOKS.db [EXPECTED.csv]

The first run opens the books from a listing. Each later one adds the statements since. It then checks every balance against
the ledger's, and every change against a file of the payments that were expected, which has the same columns as the payer's.
"""

import collections
import csv
import sqlite3
import sys

from gateway import Gateway

SCHEMA = """
create table if not exists accounts (key text primary key, opening integer, cursor text);
create table if not exists changes (key text, submitter text, id text, amount integer);
create table if not exists listed (cursor text);
"""
BALANCES = "cash/bank/balance/"


def open_accounts(gateway, books, prefix):
    """Opens the books at the present. An account that appears later is opened from before it existed, so no payment is missed."""
    known = {key for (key,) in books.execute("select key from accounts")}
    (listed,) = books.execute("select * from listed").fetchone() or (None,)
    # Any read gives a cursor, even if there is no such account. A height would not do, since a cut uses heights again.
    (before,) = gateway.ask("/v1/values", key=f"{prefix}0/USD")["values"]
    new = [value for page in gateway.pages(prefix) for value in page["values"] if value["key"] not in known]
    if known or listed is not None:
        for value in new:
            opening = next(gateway.sheets(value["key"], listed or ""))["opening"]
            value.update(value=opening["balance"], cursor=opening["cursor"])
    with books:
        books.executemany("insert into accounts values (:key, :value, :cursor)", new)
        books.execute("delete from listed")
        books.execute("insert into listed values (:cursor)", before)


def update(gateway, books):
    member = gateway.ask("/v1/member")["member"]
    open_accounts(gateway, books, f"{BALANCES}{member}:")
    for key, cursor in books.execute("select key, cursor from accounts").fetchall():
        for sheet in gateway.sheets(key, cursor):
            with books:  # The changes and the cursor are saved together, so a crash neither loses nor repeats one.
                books.executemany("insert into changes values (:key, :submitter, :id, :amount)", sheet["changes"])
                books.execute("update accounts set cursor = :cursor where key = :key", sheet["closing"])


def differences(gateway, books, expected_file):
    totals = "select key, cursor, opening + coalesce(sum(amount), 0) from accounts left join changes using (key) group by key"
    for key, cursor, ours in books.execute(totals).fetchall():
        theirs = gateway.ask("/v1/statement", key=key, **{"from": cursor})["opening"]["balance"]
        if ours != theirs:
            yield f"{key} is {ours} in the books, and {theirs} on the ledger"
    if expected_file:
        with open(expected_file, encoding="utf-8-sig", newline="") as file:
            expected = collections.Counter(
                (f"{BALANCES}{row['payee']}/{row['currency']}", row["id"], int(row["amount"])) for row in csv.DictReader(file)
            )
        booked = collections.Counter(books.execute("select key, id, amount from changes"))
        yield from (f"missing: {payment}" for payment in expected - booked)
        yield from (f"not expected: {payment}" for payment in booked - expected)


def main(url, token_file, path, expected_file=None):
    gateway, books = Gateway(url, token_file), sqlite3.connect(path)
    books.executescript(SCHEMA)
    update(gateway, books)
    if found := list(differences(gateway, books, expected_file)):
        sys.exit("\n".join(found))
    count, total = books.execute("select count(*), coalesce(sum(amount), 0) from changes").fetchone()
    print(f"Reconciled {count} changes, for {total} in all.")


if __name__ == "__main__":
    main(*sys.argv[1:])
