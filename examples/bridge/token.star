# The token's home ledger. What is locked here always equals the supply of the wrapped token, because one tree moves
# both. Even if the other ledger lies, it cannot unlock more than was locked.

LOCKED = "locked"

def credit(ctx, key, amount):
    ctx.open(key)
    ctx.credit(key, amount)

def issue(ctx, to, amount):
    credit(ctx, "balance/" + to, amount)

def send(ctx, to, amount):
    ctx.debit("balance/" + ctx.submitter, amount)
    credit(ctx, LOCKED, amount)
    return ctx.forward("away/wrapped.mint", {"to": to, "amount": amount}, {"locked": amount})

def unlock(ctx, to, amount):
    ctx.debit(LOCKED, amount)
    credit(ctx, "balance/" + to, amount)
    return {"unlocked": amount}

def may_read(member, key):
    return key in (LOCKED, "balance/" + member)

PAYMENT = {"to": str, "amount": int}

method(issue, takes = PAYMENT, signed_by = ["issuer"])
method(send, takes = PAYMENT, any_member = True)
method(unlock, takes = PAYMENT, called_by = ["away/wrapped"])
