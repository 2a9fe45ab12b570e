# Each firing counts itself on two ledgers. One that is short is rejected, and its on_reject counts instead.
def arm(ctx, prefix, count, at, every = 0, short = False):
    for i in range(count):
        name = prefix + pad(i, 4)
        ctx.schedule(name, at + i * every, "collect", {"name": name, "short": short}, on_reject = "default")

def collect(ctx, name, short):
    default(ctx, name, short)
    if short:
        ctx.debit("fired/" + name, 2)

def default(ctx, name, short):
    mark(ctx, name)
    ctx.call("b/timers.mark", {"name": name})

def cancel(ctx, name):
    ctx.unschedule(name)
    default(ctx, name, False)

def deal(ctx):
    default(ctx, ctx.id, False)

def mark(ctx, name):
    ctx.open("fired/" + name)
    ctx.credit("fired/" + name, 1)

method(arm, takes = {"prefix": str, "count": int, "at": int, "every": int, "short": bool}, any_member = True)
method(cancel, takes = {"name": str}, any_member = True)
method(deal, any_member = True)
method(collect, takes = {"name": str, "short": bool})
method(default, takes = {"name": str, "short": bool})
method(mark, takes = {"name": str}, called_by = ["a/timers"])
