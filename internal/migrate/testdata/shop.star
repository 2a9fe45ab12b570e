def sell(ctx):
    ctx.call("a/core.pay", {"from": ctx.submitter})

def remind(ctx, name, wait_ms):
    ctx.schedule(name, ctx.time_ms + wait_ms, "ring")

def ring(ctx):
    ctx.insert("rung/" + ctx.timer, {})

def may_read(member, key):
    return True

method(sell, any_member = True)
method(remind, takes = {"name": str, "wait_ms": int}, any_member = True)
method(ring)
