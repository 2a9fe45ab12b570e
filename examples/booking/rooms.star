# The hotel's ledger. Free rooms are a balance, so guests who book the same night do not wait for each other.

def offer(ctx, night, rooms, price):
    ctx.open("free/" + night)
    ctx.credit("free/" + night, rooms)
    ctx.put("rate/" + night, {"price": price})

def reserve(ctx, guest, night):
    rate = ctx.get("rate/" + night)
    if rate == None:
        ctx.reject("not_found", "the hotel is closed on " + night)
    ctx.debit("free/" + night, 1)
    ctx.insert("stay/%s/%s" % (guest, ctx.id), {"night": night})
    return rate

def release(ctx, guest, night, trip):
    ctx.delete("stay/%s/%s" % (guest, trip))
    ctx.credit("free/" + night, 1)

def may_read(member, key):
    return member == "hotelier" or key.startswith(("rate/", "free/", "stay/%s/" % member))

method(offer, takes = {"night": str, "rooms": int, "price": int}, signed_by = ["hotelier"])
method(reserve, takes = {"guest": str, "night": str}, called_by = ["agency/trips"])
method(release, takes = {"guest": str, "night": str, "trip": str}, called_by = ["agency/trips"])
