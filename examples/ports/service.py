#!/usr/bin/env python3
"""A bank that takes a port's orders over HTTP, on loopback. Usage: service.py DATABASE_FILE TCP_PORT TOKEN_FILE PLACE

It begins with 5000 for the member buyer, and nothing for seller.
Each order is one SQLite transaction, which is on disk before it is answered.
"""
import hmac
import json
import sqlite3
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

path, tcp_port, token_file, place = sys.argv[1:]
credentials = b"Bearer " + Path(token_file).read_bytes().strip()
turn = threading.Lock()
db = sqlite3.connect(path, check_same_thread=False)
db.executescript("""
    create table if not exists accounts (name text primary key, balance integer, outgoing integer, incoming integer);
    create table if not exists holds (id text primary key, state text, terms text, answer text);
    insert or ignore into accounts values ('buyer', 5000, 0, 0), ('seller', 0, 0, 0);
""")


def move(args, held, paid):
    """Adds multiples of a payment to what is held, and to what is paid."""
    held, paid = held * args["amount"], paid * args["amount"]
    db.execute("update accounts set outgoing = outgoing + ?, balance = balance - ? where name = ?", (held, paid, args["from"]))
    db.execute("update accounts set incoming = incoming + ?, balance = balance + ? where name = ?", (held, paid, args["to"]))


def account(name):
    return db.execute("select balance, outgoing, incoming from accounts where name = ?", (name,)).fetchone()


def rejected(code, reason):
    return {"state": "rejected", "code": code, "reason": reason}


def held_by(attempt, name):
    """Adds up what one attempt of a deal holds from an account, and for it. No order of an attempt has a lower id than its name."""
    rows = db.execute("select terms from holds where id >= ? and state = 'held'", (attempt,))
    own = [terms["args"] for terms in (json.loads(row[0]) for row in rows) if terms["attempt"] == attempt]
    return sum(args["amount"] for args in own for side in ("from", "to") if args[side] == name)


def hold(terms):
    match terms:
        case {"method": "pay", "signers": list(signers), "attempt": str(attempt),
              "args": {"from": str(payer), "to": str(payee), "amount": int(amount)}}:
            pass
        case _:
            return rejected("invalid", "the method is pay, and takes from, to and amount")
    if amount < 1 or amount is True:
        return rejected("invalid", "the amount must be a whole number above zero")
    if payer not in signers:
        return rejected("unauthorized", "the payer has not signed")
    if not account(payer) or not account(payee):
        return rejected("not_found", "there is no such account")
    balance, outgoing, incoming = account(payer)
    if balance - outgoing < amount:
        if balance + incoming - held_by(attempt, payer) < amount:  # too little, however the other deals end
            return rejected("insufficient", "the payer has too little")
        return {"state": "busy"}
    move(terms["args"], held=1, paid=0)
    return {"state": "held"}


def carry(verb, id, terms, repair):
    known = db.execute("select state, terms, answer from holds where id = ?", (id,)).fetchone()
    if not known and verb == "confirm":
        return {"state": "unknown"}
    if not known:
        answer = hold(terms) if verb == "try" else {"state": "cancelled"}
        if repair and answer["state"] == "busy":  # A repair has no other id, so this one stays unknown, and the try comes again.
            return answer
    elif known[0] == "held" and verb != "try":
        terms = json.loads(known[1])
        move(terms["args"], held=-1, paid=int(verb == "confirm"))
        answer = {"state": "confirmed" if verb == "confirm" else "cancelled"}
    else:
        return json.loads(known[2])
    db.execute("replace into holds values (?, ?, ?, ?)", (id, answer["state"], json.dumps(terms), json.dumps(answer)))
    return answer


def serve(method, url, headers, body):
    match method, url.path:
        case "POST", "/try" | "/confirm" | "/cancel":
            order = json.loads(body)
            if order["place"] == place:  # Any other is for another service.
                return carry(url.path[1:], order["id"], order["terms"], "Calltree-Repair" in headers)
        case "GET", "/holds":
            rows = db.execute("select id, state from holds where id > ? order by id limit 10000", parse_qs(url.query)["after"])
            return {"holds": [{"id": id, "state": state} for id, state in rows]}
        case "GET", "/place":
            return {"place": place}


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode(), credentials):
            return self.send_error(401)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with turn, db:
            reply = serve(self.command, urlsplit(self.path), self.headers, body)
        self.send_response_only(200 if reply else 404)
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())

    do_POST = do_GET


ThreadingHTTPServer.request_queue_size = 128
server = ThreadingHTTPServer(("127.0.0.1", int(tcp_port)), Handler)
print(f"http://127.0.0.1:{server.server_port}", flush=True)
server.serve_forever()
