# Gives a cargo to whoever pays for it, and records the payment, so that the outside books can be checked against the titles.

def sell(ctx, cargo, payment, via, args, fails):
    ctx.insert("cargo/%d" % cargo, payment)
    ctx.call(via, args)
    if fails:
        ctx.reject("embargoed", "the sale fails after its payment")

method(sell, takes = {"cargo": int, "payment": dict, "via": str, "args": dict, "fails": bool}, any_member = True)
