# Runs the steps that it is given, and returns what each of them saw.

VERSION = 1

def seen_in(value):
    return value or {"n": 0, "by": ""}

def start(ctx, segment):
    return ctx.start(segment["ledger"] + "/probe.inner", {"steps": segment["steps"]})

def inner(ctx, steps):
    # A segment that began on one version, and was rerun on another, would ask for something else and fail.
    ctx.peek("version/%d" % VERSION)
    seen = {}
    for step in steps:
        op, key, label = step["op"], step.get("key"), step.get("label")
        if op == "get":
            seen[label] = seen_in(ctx.get(key))
        elif op == "peek":
            seen[label] = seen_in(ctx.peek(key))
        elif op == "bump" or op == "upgrade":
            seen[label] = seen_in(ctx.get_for_update(key) if op == "bump" else ctx.get(key))
            ctx.put(key, {"n": seen[label]["n"] + 1, "by": label})
        elif op == "scan":
            found = dict(ctx.scan(key))
            for n in range(step["amount"]):
                seen[label + "." + str(n)] = seen_in(found.get(key + str(n)))
        elif op == "mark":
            ctx.insert(key, {"by": label})
            ctx.emit("marked", label, to = step.get("to", []))
        elif op == "put":
            ctx.put(key, label)
        elif op == "pay":
            ctx.call("cash/core.pay", step)
        elif op == "schedule":
            args = {"steps": step["calls"][0]["steps"], "otherwise": step["calls"][1]["steps"]}
            ctx.schedule(key, step["amount"], "fire", args, on_reject = "fall_back", parties = ["auditor"])
        elif op == "unschedule":
            ctx.unschedule(key)
        elif op == "append":
            ctx.append(key, label)
        elif op == "shunned":
            if seen_in(ctx.get(key))["by"] == label:
                ctx.reject(op, "as planned")
        elif op == "fund":
            ctx.open(key)
            ctx.credit(key, step["amount"])
        elif op == "credit":
            ctx.credit(key, step["amount"])
        elif op == "debit":
            ctx.debit(key, step["amount"])
        elif op == "count":
            seen[label] = {"n": ctx.balance(key)}
        elif op == "call":
            for pending in [start(ctx, segment) for segment in step["calls"]]:
                seen.update(pending.wait())
        elif op == "spawn":
            start(ctx, step["calls"][0])
        elif op == "forward":
            segment = step["calls"][0]
            ctx.forward(segment["ledger"] + "/probe.inner", {"steps": segment["steps"]}, fields = seen)
        elif op == "dive":
            if step["amount"] > 0:
                deeper = {"op": op, "amount": step["amount"] - 1}
                start(ctx, {"ledger": "fx" if ctx.ledger == "cash" else "cash", "steps": [deeper]}).wait()
        elif op == "spin":
            for _ in range(step["amount"]):
                pass
        elif op == "version":
            ctx.reject("version%d" % VERSION, "as planned")
        else:
            ctx.reject(op, "as planned")
    return seen

def run(ctx, steps):
    return inner(ctx, steps)

def fire(ctx, steps, otherwise):
    return inner(ctx, steps)

def fall_back(ctx, steps, otherwise):
    return inner(ctx, otherwise)

def may_read(member, key):
    return not key.startswith("mark/")

method(run, takes = {"steps": list}, any_member = True)
method(fire, takes = {"steps": list, "otherwise": list})
method(fall_back, takes = {"steps": list, "otherwise": list})
method(inner, takes = {"steps": list}, called_by = ["cash/probe", "title/probe", "customs/probe", "fx/probe"])
