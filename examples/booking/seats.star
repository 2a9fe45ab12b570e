# The railway's ledger. A seat is priced by a quote, so changing a fare never waits for bookings in flight.

def offer(ctx, train, seats, price):
    ctx.open("free/" + train)
    ctx.credit("free/" + train, seats)
    ctx.put("fare/" + train, {"price": price})

def reserve(ctx, passenger, train):
    ctx.debit("free/" + train, 1)
    fare = ctx.peek("fare/" + train)
    if fare == None:
        ctx.reject("not_found", "train %s is not on sale yet" % train)
    ctx.insert("ticket/%s/%s" % (passenger, ctx.id), {"train": train})
    return fare

def release(ctx, passenger, train, trip):
    ctx.delete("ticket/%s/%s" % (passenger, trip))
    ctx.credit("free/" + train, 1)

def may_read(member, key):
    return member == "railway" or key.startswith(("fare/", "free/", "ticket/%s/" % member))

method(offer, takes = {"train": str, "seats": int, "price": int}, signed_by = ["railway"])
method(reserve, takes = {"passenger": str, "train": str}, called_by = ["agency/trips"])
method(release, takes = {"passenger": str, "train": str, "trip": str}, called_by = ["agency/trips"])
