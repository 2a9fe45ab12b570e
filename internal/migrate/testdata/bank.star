def deposit(ctx, amount):
    ctx.open("cash")
    ctx.credit("cash", amount)
    ctx.put("terms", {"open": True})

def pay(ctx, to, amount):
    ctx.debit("cash", amount)
    ctx.insert("paid/" + ctx.id, {"amount": amount})
    ctx.emit("paid", {"amount": amount})
    return ctx.call(to + "/bank.take", {"amount": amount})

def take(ctx, amount):
    if not ctx.get("terms")["open"]:
        ctx.reject("closed", "the bank is closed")
    ctx.credit("cash", amount)
    ctx.insert("taken/" + ctx.id, {"amount": amount})
    ctx.emit("taken", {"amount": amount})
    return {"taken": amount}

def may_read(member, key):
    return True

method(deposit, takes = {"amount": int}, any_member = True)
method(pay, takes = {"to": str, "amount": int}, any_member = True)
method(take, takes = {"amount": int}, called_by = ["a/bank", "b/bank"])
