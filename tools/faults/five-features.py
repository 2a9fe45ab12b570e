"""The load, the events and the checker of five-features.sh. Its arguments are the program, and the primary database's process."""
import collections
import concurrent.futures
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import unquote

CALLTREE, PRIMARY = sys.argv[1], int(sys.argv[2])
LEDGERS = {"a": 7, "b": 7, "c": 4}
DATABASE = "postgres://bank@127.0.0.1:5432,127.0.0.1:5433/postgres?target_session_attrs=read-write"
POOLER = os.environ.get("POOLER")  # the process of a PgBouncer
ADDRESS = "postgres://bank@127.0.0.1:6432/postgres?default_query_exec_mode=cache_describe" if POOLER else DATABASE
PAYERS = ["alice", "bob"] + [f"@{ledger}:book" for ledger in LEDGERS]
SOURCE = Path(__file__).with_suffix(".star")
FUND = 10**12
MIRRORS = {"of_auditor": "auditor", "of_bob": "bob", "of_reports": "alice/reports"}
DELEGATES = {
    "alice/clerk": [f"--method={ledger}/book.*" for ledger in LEDGERS],
    "alice/reports": [f"--read={ledger}/book/" for ledger in LEDGERS],
    "bank/connector": ["--method=b/core.witness"],
}

began, stopping, over = time.time(), threading.Event(), threading.Event()
faults, programs, threads = [], {}, []
told = {}  # for each id, its call and the last final answer
cuts = []  # the times at which ledgers were put back
cut_count = collections.Counter()
premature = set()  # the calls that were made before every ledger had switched
is_new = False  # whether the clients use the features yet


def say(text):
    print(f"{time.time() - began:5.0f} s  {text}")


def fault(text):
    faults.append(text)
    say(f"FAULT: {text}")


class Stuck(Exception):
    pass


def attempt(*args):
    return subprocess.run([CALLTREE, *map(str, args)], capture_output=True, text=True)


def run(*args, codes=(0,)):
    done = attempt(*args)
    if done.returncode not in codes:
        raise Stuck(f"{' '.join(map(str, args))[:200]} ended with {done.returncode}: {(done.stdout + done.stderr)[-900:]}")
    return done.stdout


def lines(text):
    return [json.loads(line) for line in text.splitlines() if line.startswith("{")]


def sql(query):
    done = subprocess.run(["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", DATABASE, "-c", query], capture_output=True, text=True)
    if done.returncode:
        raise Stuck(done.stderr)
    return [line.split("|") for line in done.stdout.splitlines()]


def eventually(what, check, seconds=120):
    until = time.time() + seconds
    while not (found := check()):
        if time.time() > until:
            raise Stuck(f"after {seconds} s, it is still not so that {what}")
        time.sleep(0.5)
    return found


proposals = itertools.count()


def govern(*args):
    file = f"proposal{next(proposals)}"
    run("propose", *args, "--out", file)
    run("devnet", "approve", file)
    run("enact", file)


def spawn(target, *args):
    thread = threading.Thread(target=target, args=args, daemon=True)
    thread.start()
    return thread


def serve(name, *args):
    """Keeps a program running, as systemd would, and says when it ends for a new reason."""
    def keep():
        last = None
        while not over.is_set():
            with open(f"{name}.log", "a") as log:
                programs[name] = subprocess.Popen([CALLTREE, *args], stdout=log, stderr=log)
            code = programs[name].wait()
            words = Path(f"{name}.log").read_text().splitlines()[-1:]
            if words != last and not over.is_set():
                say(f"{name} has ended with {code}: {str(words)[:300]}")
            last = words
            time.sleep(2)
    spawn(keep)


# The load

def send(signer, call):
    """Sends a call once, and returns the status and the reply."""
    try:
        token = Path(f"net/members/{signer}.token").read_text().strip()
        link = http.client.HTTPConnection("127.0.0.1", 7411 + (signer == "bob"), timeout=30)
        link.request("POST", "/v1/calls?until=booked&timeout_ms=8000&patience_ms=2000", json.dumps(call),
                     {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
        reply = link.getresponse()
        return reply.status, json.loads(reply.read())
    except (OSError, http.client.HTTPException) as error:
        return 0, {"reason": str(error)}


def ask(signer, call, tries=2):
    for _ in range(tries):
        status, reply = send(signer, call)
        before = told.get(call["id"], {})
        if status in (200, 422, 424):
            if before.get("status") in (200, 422) and status != before["status"] and not (cuts and before["at"] < cuts[-1]):
                fault(f"{call['id']} was answered {before['reply']}, and then {reply}")
            told[call["id"]] = {"signer": signer, "call": call, "status": status, "reply": reply, "at": time.time()}
            with open("outcomes.jsonl", "a") as log:
                log.write(json.dumps(reply) + "\n")
            return status
        told.setdefault(call["id"], {"signer": signer, "call": call, "status": None, "at": time.time()})["last"] = reply
        time.sleep(0.3)
    return None


serials = itertools.count()


def client():
    while not stopping.is_set():
        name, new = f"d{next(serials)}", is_new and random.random() < 0.9
        args = {"name": name, "amount": random.randrange(1, 100000), "path": random.sample(list(LEDGERS), random.randint(1, 3)),
                "doomed": random.random() < 0.05}
        if new:
            args |= {"new": True, "port": random.random() < 0.5, "wait": random.choice([0, 0, 1, 1500, 6000, 20000])}
        signer, root = random.choice(["alice/clerk", "bob"]) if is_new else "bob", args["path"][0]
        status = ask(signer, {"id": name, "method": f"{root}/book.deal", "args": args})
        if status == 200 and args.get("wait") and random.random() < 0.3:
            ask(signer, {"id": name + ".off", "method": f"{root}/book.call_off", "args": {"name": name}})
        time.sleep(0.05)


def hire_a_clerk():
    key = f"temp{next(serials)}"
    run("delegate", "add", key, "--as", "alice", "--method", "a/book.deal", "--method", "b/book.deal", "--expires", "1h", "--timeout", "90s")
    run("call", "a/book.deal", json.dumps({"name": key, "amount": 5, "path": ["a", "b"], "new": True}), "--as", f"alice/{key}",
        "--patience", "60s", "--timeout", "90s")
    return key


def dismiss(key):
    run("delegate", "revoke", key, "--as", "alice", "--timeout", "90s")
    revoked.append(key)


revoked = []
samples = collections.Counter()
halves = collections.defaultdict(set)


def watch_mirrors():
    """Every snapshot of a mirror must have balances that its records explain, and no deal on only some of its ledgers."""
    while not over.wait(0.7):
        for schema in MIRRORS:
            try:
                rows = sql(f"""with d as materialized (select left(key, 1) ledger, split_part(key, '/', 4) name, value from {schema}.records
                        where key like '_/book/deal/%')
                    select 'half', name from d group by 2 having count(*) <> max(jsonb_array_length(value->'path'))
                    union all select 'cents', ledger || ' lacks ' || {FUND} - balance - sum((value->>'amount')::bigint) from d
                        join {schema}.balances on key = ledger || '/book/fund' group by ledger, balance
                        having {FUND} - balance <> sum((value->>'amount')::bigint)
                    union all select 'rows', count(*)::text from d""")
            except Stuck:
                continue
            for kind, text in rows:
                if kind == "rows":
                    samples[schema] += text != "0"
                elif kind == "half":
                    halves[schema].add(text)
                elif not any(f.startswith(f"a snapshot of {schema}") for f in faults):
                    fault(f"a snapshot of {schema} does not add up: {text}")


def paid():
    return int(sql("select count(*) from calltree_holds where state = 'confirmed' and terms->>'root' is not null")[0][0])


def all_work():
    """Returns once each feature has been seen at work again."""
    count = """select count(*) filter (where key like '%.fired' and (value->>'port')::bool), count(*) filter (where key like '%/@log/%')
        from {}.records"""
    def counts():
        try:
            clerk = sum(t["status"] == 200 and t["signer"] != "bob" for t in list(told.values()))
            return [paid(), clerk] + [int(n) for schema in MIRRORS for n in sql(count.format(schema))[0]]
        except Stuck:
            return None
    first = eventually("the mirrors have their tables", counts)
    eventually(f"all five features go on from {first}", lambda: (now := counts()) and all(n > was + 2 for n, was in zip(now, first)))
    dismiss(hire_a_clerk())


# The events

def upgrade():
    global is_new
    for ledger, seats in LEDGERS.items():
        for seat in range(seats):
            run("devnet", "upgrade", ledger, seat)
    for schema, member in MIRRORS.items():
        serve(schema, "mirror", "--postgres", ADDRESS, "--schema", schema, "--as", member)
    for ledger in random.sample(list(LEDGERS), len(LEDGERS)):
        eventually(f"{ledger} is healthy", lambda: attempt("health", ledger, "--as", "auditor").returncode == 0)
        govern("format", ledger)
        say(f"{ledger} has switched")
        for delegate, scope in DELEGATES.items():
            member, name = delegate.split("/")
            run("delegate", "add", name, "--as", member, "--ledger", ledger, "--expires", "2h", *scope)
        if not is_new:
            serve("gateway_of_alice", "gateway", "--as", "alice/clerk", "--listen", "127.0.0.1:7411")
        is_new = True
        if ledger == "b":
            place = run("port", "deploy", "b/core", "--postgres", ADDRESS).splitlines()[0]
            govern("port", "b", "core", "--place", place, "--witnesses", "bank", "--callers", "a/book,b/book,c/book")
            serve("connector", "port", "run", "b/core", "--postgres", ADDRESS, "--as", "bank/connector")
            serve("second_connector", "port", "run", "b/core", "--postgres", ADDRESS, "--as", "bank")
        time.sleep(4)
    premature.update(list(told))


def rotation():
    for ledger, seat in ("a", "leader"), ("b", "leader"), ("b", 2), ("c", 1):
        run("devnet", "rotate", ledger, seat)


def liars():
    for pair in ("equivocate", "equivocate"), ("forge", "mislead"), ("replay", "garbage"), ("forge", "forge"):
        for ledger in "ab":
            for seat, how in zip((0, 1), pair):
                run("devnet", "lie", ledger, seat, how)
        all_work()
    for ledger in "ab":
        run("devnet", "recover", ledger)


def churn():
    """New versions have the mirrors list again, while a ledger is cut off and members' programs are killed."""
    for ledger in list(LEDGERS) * 2:
        Path("book.star").write_text(SOURCE.read_text() + f"# {next(serials)}\n")
        govern("contract", ledger, "book", "--source", "book.star")
        run("devnet", "isolate", random.choice(list(LEDGERS)))
        for name in random.sample(list(programs), 2):
            time.sleep(random.random() * 2)
            programs[name].kill()
        run("devnet", "heal")
        time.sleep(3)


def blackouts():
    for ledger in "bac":
        run("devnet", "kill", ledger, "all")
        time.sleep(2)
        run("devnet", "recover", ledger)
        time.sleep(4)


def wipes():
    for ledger, seat in ("b", 3), ("a", 3), ("b", "leader"), ("b", 5), ("a", "leader"):
        run("devnet", "wipe", ledger, seat)
        run("devnet", "recover", ledger)
        attempt("health", ledger, "--as", "auditor", "--wait", "8s")


def together(names):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: EVENTS[name](), names.split("+")))


def failover():
    os.kill(PRIMARY, signal.SIGQUIT)
    time.sleep(2)
    subprocess.run(["psql", "-XqAt", "-p", "5433", "-c", "select pg_promote()"], check=True, stdout=subprocess.DEVNULL)
    if POOLER:
        Path("pgbouncer.ini").write_text(Path("pgbouncer.ini").read_text().replace("5432", "5433"))
        os.kill(int(POOLER), signal.SIGHUP)


def lossy_failover():
    """The standby falls behind, against the manual's advice, and then takes over."""
    sql("alter system set synchronous_standby_names = ''")
    sql("select pg_reload_conf()")
    subprocess.run(["psql", "-XqAt", "-p", "5433", "-c", "alter system set primary_conninfo = ''", "-c", "select pg_reload_conf()"],
                   check=True, stdout=subprocess.DEVNULL)
    time.sleep(5)
    failover()
    time.sleep(8)
    repair_port()


def audit():
    done = attempt("port", "audit", "b/core", "--postgres", ADDRESS, "--as", "auditor", "--json")
    return (lines(done.stdout) or [None])[0]


def repair_port():
    """Does what the manual says about each finding, until the books reconcile."""
    unnamed = False
    for turn in range(8):
        found = eventually("the port can be audited", audit)
        findings = found.get("findings") or []
        if found["reconciles"]:
            if unnamed:  # An orphan is confirmed only if its deal stands on its root, so there is none to name with --paid.
                govern("port-repair", "b", "core", "--all-named")
            return
        Path(f"audit{turn}.json").write_text(json.dumps(found))
        say(f"the audit names {dict(collections.Counter(f['kind'] for f in findings))}")
        repairs = []
        for f in findings:
            if f["kind"] == "orphan":
                (name, root), = sql(f"select terms->'args'->>'name', terms->>'root' from calltree_holds where id = '{f['id']}'")
                stands = '"runs"' in run("read", f"{root}/book/deal/{name}", "--as", "auditor")
                twice = sql(f"select 1 from calltree_holds where state = 'confirmed' and terms->'args'->>'name' = '{name}'")
                repairs += ["--confirm" if stands and not twice else "--cancel", f["id"]]
            elif f["kind"] == "split" and f.get("state") == "confirmed":
                repairs += ["--confirm", f["id"]]
        unnamed = unnamed or "--confirm" in repairs
        if any(f["kind"] == "forgotten" for f in findings):
            repairs += ["--forgotten", f"audit{turn}.json"]
        if any(f["kind"] == "lost" or f["kind"] == "split" and f.get("state") == "unknown" for f in findings):
            repairs += ["--again", f"audit{turn}.json"]
        done = attempt("propose", "port-repair", "b", "core", *repairs, "--out", file := f"proposal{next(proposals)}")
        if done.returncode == 0:
            run("devnet", "approve", file)
            done = attempt("enact", file)
        if done.returncode:
            say(f"the repair was turned down: {done.stderr[-400:]}")
        time.sleep(8)
    raise Stuck(f"the port cannot be repaired: {str(found)[:900]}")


def seats_of(ledger):
    versions = lines(run("health", ledger, "--as", "auditor", "--wait", "15s", "--json", codes=(0, 1)))[-1]["versions"]
    return [Path("net/validators", name) for names in versions.values() for name in names]


def cut(ledger):
    """The ledger loses every disk, and goes on from a backup that is a few seconds old."""
    seats, file = seats_of(ledger), f"{ledger}{len(cuts)}.cut"
    last = next(f for f in seats if f.name.startswith(f"{ledger}-v{LEDGERS[ledger] - 1}"))
    clerk = hire_a_clerk()
    run("devnet", "stop", ledger, LEDGERS[ledger] - 1)
    run("validator", "backup", last, file + ".tar.gz")
    dismiss(clerk)
    time.sleep(3)
    run("devnet", "kill", ledger, "all")
    cut_count[ledger] += 1
    cuts.append(time.time() + 10)  # An answer may still be on its way.
    for folder in seats:
        shutil.rmtree(folder / "data")
    run("recover", *seats, "--from", file + ".tar.gz", "--cut", file)
    run("devnet", "recover", ledger)
    shutil.copy("outcomes.jsonl", "kept.jsonl")
    run("accept", file, "--outcomes", "kept.jsonl")
    govern("cut", ",".join(other for other in LEDGERS if other != ledger), file)
    attempt("accept", file, "--none", "--validator", last)
    reopening = f"proposal{next(proposals)}"
    run("propose", "reopen", ledger, "--validator", last, "--out", reopening, "--timeout", "2m")
    run("devnet", "approve", reopening)
    run("enact", reopening)
    say(f"{ledger} is open again")
    if attempt("delegate", "renew", clerk, "--as", "alice", "--ledger", ledger).returncode == 0:
        fault(f"the cut has let the revoked key {clerk} be renewed")
    for delegate in DELEGATES:
        member, name = delegate.split("/")
        run("delegate", "renew", name, "--as", member, "--timeout", "90s")
    time.sleep(5)
    repair_port()
    for other in LEDGERS:
        if "is held" in run("timers", other, "--as", "auditor", "--json"):
            govern("timers", other)


EVENTS = {"upgrade": upgrade, "rotation": rotation, "liars": liars, "churn": churn, "blackouts": blackouts, "wipes": wipes,
          "failover": failover, "lossy-failover": lossy_failover} | {
    f"cut-{ledger}": lambda ledger=ledger: cut(ledger) for ledger in LEDGERS}


# The checker

def settle():
    """Asks again about every call whose answer is open, or may have been undone, and waits until nothing is under way."""
    def unsure():
        return [t for t in told.values() if t["status"] is None or cuts and t["at"] < cuts[-1]]
    until = time.time() + 200
    while (left := unsure()) and time.time() < until:
        work = iter(left)
        for thread in [spawn(lambda: [ask(t["signer"], t["call"], 1) for t in work if time.time() < until]) for _ in range(48)]:
            thread.join()
    if left:
        fault(f"{len(left)} calls get no final answer, such as {left[0]}")
    eventually("no timer is left", lambda: not any('"id"' in run("timers", ledger, "--as", "auditor", "--json") for ledger in LEDGERS))
    eventually("no hold is left outside", lambda: not sql("select 1 from calltree_holds where state = 'held'"))
    time.sleep(3)


def expect_none(what, found):
    if found := list(found):
        fault(f"{len(found)} {what}: {str(found[:4])[:900]}")


def check():
    state = {row["key"]: row["value"] for ledger in LEDGERS for row in lines(run("export", ledger, "--as", "auditor"))
             if row.get("key", "").startswith(f"{ledger}/book/")}
    deals, places = {}, collections.defaultdict(set)
    for key, value in state.items():
        if "/book/deal/" in key:
            name = key.split("/")[3]
            deals[name] = value
            places[name].add(key[0])
    expect_none("records have been written twice", (key for key, value in state.items() if "/deal/" in key and value["runs"] != 1))

    history = [entry for ledger in LEDGERS for entry in lines(run("events", ledger, "--as", "auditor", "--everyone", "--json", codes=(0, 8)))]
    events = [entry["event"] for entry in history if "event" in entry]
    for ledger in LEDGERS:
        here = {name: deal for name, deal in deals.items() if ledger in places[name]}
        sums = [sum(deal["amount"] for deal in here.values() if deal["new"] == new) for new in (False, True)]
        if [state[f"{ledger}/book/{key}"] for key in ("till/old", "till/new", "fund")] != sums + [FUND - sum(sums)]:
            fault(f"the balances of {ledger} are not those of its records")
        log = {int(key.split("/")[-1]): value["name"] for key, value in state.items() if key.startswith(f"{ledger}/book/invoices/@log/")}
        if sorted(log.values()) != sorted(name for name, deal in here.items() if deal["new"]):
            fault(f"the log of {ledger} does not have each of its deals once")
        starts = [n for n in log if n - 1 not in log]
        if sorted(n // 10**12 for n in starts) != list(range(cut_count[ledger] + 1)) or min(starts) != 1:
            fault(f"the log of {ledger} must jump at each cut and nowhere else, and has gaps before {starts[:9]}")
        numbers = {e["event"]["data"]["number"]: e["event"]["id"] for e in history
                   if e["ledger"] == ledger and e.get("event", {}).get("name") == "appended"}
        if numbers != {n: unquote(deals[name]["id"]) for n, name in log.items()}:
            fault(f"the log of {ledger} differs from the numbers that were told")

    bank = collections.Counter(name for name, in sql("select terms->'args'->>'name' from calltree_holds where state = 'confirmed'"))
    total = int(sql("select sum((terms->'args'->>'amount')::bigint) from calltree_holds where state = 'confirmed'")[0][0])
    if sql("select sum(balance), sum(balance) filter (where name = 'seller'), sum(outgoing + incoming) from accounts") != [
            [str(FUND * len(PAYERS)), str(total), "0"]]:
        fault("the bank's accounts are not those of its confirmed holds")

    firings = {e["data"]["id"]: e["data"]["timer"].removeprefix("t/") + ".fired" for e in events if e["name"] == "scheduled"}
    firings |= {unquote(deal["id"]): name for name, deal in deals.items()}
    firings |= dict(sql("select terms->>'id', terms->'args'->>'name' from calltree_holds where state = 'confirmed'"))
    named = {firings.get(e["id"], e["id"]) for e in events if e["name"] == "split"}
    partial = {name for name, deal in deals.items() if places[name] != set(deal["path"]) or deal["port"] and name not in bank}
    expect_none("deals stand in part, and are not named as split", ((name, places[name], bank[name]) for name in partial - named))
    expect_none("deals were paid twice outside, and are not named as split", (name for name in set(bank) - named if bank[name] > 1))
    expect_none("payments outside have no deal, and are not named as split", set(bank) - set(deals) - named)

    for name, t in told.items():
        whole = name in deals and name not in partial
        if t["status"] == 200 and not whole or t["status"] == 422 and (name in deals or name in bank) or t["status"] == 424 and name not in named:
            fault(f"{name} is on {places[name]}, was paid {bank[name]} times, and its client was told {t['reply']}")
    expect_none("sound calls were rejected", (
        t["reply"] for name, t in told.items() if t["status"] == 422 and name not in premature
        and t["reply"]["code"] not in ("doomed", "rejected_before_cut") and not name.endswith(".off")))

    expect_none("timers have fired early", (name for name, deal in deals.items() if deal["early"]))
    expect_none("firings were rejected", (name for name in deals if ".failed" in name))
    endings = collections.Counter(name.split(".")[0] for name in deals if "." in name)
    timers = {name for name, deal in deals.items() if deal["timer"] and deal["path"][0] in places[name]}
    expect_none("timers have not ended once", ((name, [n for n in deals if n.startswith(name + ".")]) for name in timers
                                               if endings[name] != 1 and not (endings[name] == 0 and name + ".fired" in named)))

    for key in revoked:
        for root in "ab":
            args = json.dumps({"name": "late", "amount": 1, "path": [root]})
            if attempt("call", f"{root}/book.deal", args, "--as", f"alice/{key}", "--timeout", "3s").returncode == 0:
                fault(f"the revoked key {key} has made a call on {root}")

    run("mirror", "--postgres", ADDRESS, "--schema", "of_latecomer", "--as", "auditor", "--once")
    for schema in [*MIRRORS, "of_latecomer"]:
        def difference():
            copy = {key: json.loads(value) for key, value in sql(f"""select key, value::text from {schema}.records where key like '_/book/%'
                union all select key, balance::text from {schema}.balances""")}
            return [(key, state.get(key), copy.get(key)) for key in state.keys() | copy.keys() if state.get(key) != copy.get(key)]
        try:
            eventually("the mirror is level", lambda: not difference(), 40)
        except Stuck:
            expect_none(f"keys differ in {schema}", difference())
        expect_none(f"deals were seen in part in {schema}", halves[schema] - partial)
        splits = {firings.get(name, name): certain == "t" for name, certain in sql(
            f"select id, certain from {schema}.splits join {schema}.deals using (deal) order by certain")}
        expect_none(f"split deals are not in {schema}.splits", ((name, places[name]) for name in partial - splits.keys()))
        # A cut of b may lose a deal's order and leave its payment.
        expect_none(f"whole deals are split for certain in {schema}", (
            name for name in splits.keys() - partial if splits[name] and name in deals and not deals[name]["port"]))
        posted = collections.defaultdict(list)
        for name, ledger, amount in sql(f"""select id, p.ledger, amount from {schema}.postings p join {schema}.deals using (deal)
                where key like '%/till/%' and amount > 0 order by 2"""):
            posted[firings.get(name, name)].append((ledger, int(amount)))
        # A mirror may leave out a whole deal from before the last switch.
        owed = posted.keys() | {name for name in deals if name.split(".")[0] not in premature}
        expect_none(f"deals have other postings in {schema} than on the ledgers", (
            (name, posted[name], places[name]) for name in owed
            if posted[name] != [(ledger, deals[name]["amount"]) for ledger in sorted(places[name])]))
        say(f"{schema} has {len(splits)} splits, of which {sum(splits.values())} are certain")
    found = audit()
    if not found["reconciles"] or found["stopped"]:
        fault(f"the last audit says {found}")
    say(f"{len(deals)} deals, {sum(bank.values())} payments outside, {len(timers)} timers, {len(revoked)} revoked keys, "
        f"{sum(samples.values())} snapshots of mirrors. {len(partial)} deals stand in part, and {len(named)} are named as split.")


def main():
    sql("insert into accounts values ('seller', 'nobody', 0), " + ", ".join(f"('{name}', '{name}', {FUND})" for name in PAYERS))
    for ledger in LEDGERS:
        govern("contract", ledger, "book", "--source", SOURCE)
        run("call", f"{ledger}/book.start", "--as", "bob")
    serve("gateway_of_bob", "gateway", "--as", "bob", "--listen", "127.0.0.1:7412")
    clients = [spawn(client) for _ in range(int(os.environ.get("CLIENTS", 24)))]
    spawn(watch_mirrors)
    chosen = [] if os.environ.get("CONTROL") else os.environ.get("EVENTS", "rotation liars cut-a failover cut-b").split()
    for name in ["upgrade", *chosen]:
        together(name)
        all_work()
        say(f"all five work after the {name}, with {len(told)} calls so far")
    stopping.set()
    for thread in clients:
        thread.join()
    settle()
    check()


try:
    main()
except Stuck as stuck:
    fault(str(stuck))
finally:
    over.set()
    Path("told.json").write_text(json.dumps(dict(told)))
    for program in programs.values():
        program.kill()
print(f"FAULT: {faults[0]}" if faults else "ok: the books agree, or each difference is named")
sys.exit(1 if faults else 0)
