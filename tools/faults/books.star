# Each deal leaves a record, a version of one of twenty counters and a cent on two ledgers. A timer's firing is such a deal.
def arm(ctx, prefix, count, at, every):
    for i in range(count):
        ctx.schedule(prefix + str(i), at + i * every, "deal", {"name": prefix + str(i), "lane": i % 20})

def deal(ctx, name, lane, padding = ""):
    mark(ctx, name, lane)
    ctx.call("b/books.mark", {"name": name, "lane": lane})

def mark(ctx, name, lane):
    key = "count/" + str(lane)
    ctx.put(key, {"n": (ctx.get_for_update(key) or {"n": 0})["n"] + 1})
    ctx.put("deal/" + name, {})
    ctx.open("cents")
    ctx.credit("cents", 1)

def may_see_statement(member, key):
    return True

def may_read(member, key):
    return True

method(arm, takes = {"prefix": str, "count": int, "at": int, "every": int}, any_member = True)
method(deal, takes = {"name": str, "lane": int, "padding": str}, any_member = True)
method(mark, takes = {"name": str, "lane": int}, called_by = ["a/books"])
