# Accounts that only their owners see, and memos that only the members whom they name can read.

def pay(ctx, to, amount):
    ctx.open("of/" + to)
    ctx.credit("of/" + to, amount)
    ctx.put("memo/" + ctx.id, {"members": [ctx.submitter, to]})
    ctx.emit("paid", {"amount": amount}, to = [to])

def charge(ctx, to, amount):
    ctx.debit("of/" + to, amount)

def may_read(member, key, record):
    return key == "of/" + member or (key.startswith("memo/") and member in record["members"])

def may_see_statement(member, key):
    return key == "of/" + member

method(pay, takes = {"to": str, "amount": int}, any_member = True)
method(charge, takes = {"to": str, "amount": int}, any_member = True)
