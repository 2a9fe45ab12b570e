# The agency's ledger. A traveller gets a room and a seat within a budget, or neither.

def book(ctx, night, train, budget):
    guest = ctx.submitter
    room = ctx.start("hotel/rooms.reserve", {"guest": guest, "night": night})
    seat = ctx.start("train/seats.reserve", {"passenger": guest, "train": train})
    price = room.wait()["price"] + seat.wait()["price"]
    if price > budget:
        ctx.reject("too_dear", "the trip costs %d" % price)

    trip = {"night": night, "train": train, "price": price}
    ctx.insert("trip/%s/%s" % (guest, ctx.id), trip)
    ctx.emit("booked", trip)
    return {"price": price}

def cancel(ctx, trip):
    guest = ctx.submitter
    key = "trip/%s/%s" % (guest, trip)
    booked = ctx.get_for_update(key)
    if booked == None:
        ctx.reject("not_found", "%s has no trip %s" % (guest, trip))
    ctx.delete(key)

    # Nobody waits for these, but the tree commits only if both succeed.
    ctx.start("hotel/rooms.release", {"guest": guest, "night": booked["night"], "trip": trip})
    ctx.start("train/seats.release", {"passenger": guest, "train": booked["train"], "trip": trip})

def trips(ctx, after = ""):
    prefix = "trip/%s/" % ctx.submitter
    return {key.removeprefix(prefix): trip for key, trip in ctx.scan(prefix, prefix + after, limit = 100)}

def may_read(member, key):
    return key.startswith("trip/%s/" % member)

method(book, takes = {"night": str, "train": str, "budget": int}, any_member = True)
method(cancel, takes = {"trip": str}, any_member = True)
method(trips, takes = {"after": str}, any_member = True)
