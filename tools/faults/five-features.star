# A deal leaves a record and its amount on each ledger of its path. A new one, which needs format 7, also takes a number on each, and
# may pay through a port and set a timer. That timer's firing is such a deal too.
def start(ctx):
    for key in ["fund", "till/old", "till/new"]:
        ctx.open(key)
    ctx.credit("fund", 1000000000000)

def deal(ctx, name, amount, path, new = False, port = False, wait = 0, doomed = False):
    early = new and ctx.time_ms < (ctx.due_ms or 0)
    terms = {"id": ctx.id, "amount": amount, "path": path, "new": new, "port": port, "timer": wait > 0, "early": early}
    mark(ctx, name, terms, path[1:])
    if port:
        ctx.call("b/core.pay", {"from": ctx.submitter, "to": "seller", "amount": amount, "name": name})
    if wait:
        coupon = {"name": name + ".fired", "amount": amount + 1, "path": path, "new": True, "port": port, "doomed": amount % 7 == 0}
        ctx.schedule("t/" + name, ctx.time_ms + wait, "deal", coupon, on_reject = "default")
    if doomed:
        ctx.reject("doomed", "it was meant to fail")

def note(ctx, name):
    mark(ctx, name, {"id": ctx.id, "amount": 1, "path": [ctx.ledger], "new": True, "port": False, "timer": False, "early": False}, [])

def default(ctx, name, amount, path, new, port, doomed):
    note(ctx, name.removesuffix(".fired") + (".defaulted" if ctx.rejection == "doomed" else ".failed-" + ctx.rejection))

def call_off(ctx, name):
    ctx.unschedule("t/" + name)
    note(ctx, name + ".off")

def mark(ctx, name, terms, rest):
    runs = (ctx.get_for_update("deal/" + name) or {"runs": 0})["runs"]
    ctx.put("deal/" + name, dict(terms, runs = runs + 1))
    ctx.debit("fund", terms["amount"])
    ctx.credit("till/new" if terms["new"] else "till/old", terms["amount"])
    if terms["new"]:
        ctx.append("invoices", {"name": name})
    if rest:
        ctx.call(rest[0] + "/book.mark", {"name": name, "terms": terms, "rest": rest[1:]})

def may_see_statement(member, key):
    return True

def may_read(member, key):
    return True

method(start, any_member = True)
method(deal, takes = {"name": str, "amount": int, "path": list, "new": bool, "port": bool, "wait": int, "doomed": bool}, any_member = True)
method(default, takes = {"name": str, "amount": int, "path": list, "new": bool, "port": bool, "doomed": bool})
method(call_off, takes = {"name": str}, any_member = True)
method(mark, takes = {"name": str, "terms": dict, "rest": list}, called_by = ["a/book", "b/book", "c/book"])
