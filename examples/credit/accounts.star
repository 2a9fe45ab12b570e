# Each bank has free money, and cover that is set aside for the credits that it has issued.

def add(ctx, bank, kind, amount):
    key = "%s/%s" % (key_part(bank), kind)
    ctx.open(key)
    if amount < 0:
        ctx.debit(key, -amount)
    else:
        ctx.credit(key, amount)

def deposit(ctx, bank, amount):
    if amount < 1:
        ctx.reject("invalid", "the amount must be at least 1")
    add(ctx, bank, "free", amount)

def set_aside(ctx, bank, amount):
    """A negative amount gives cover back."""
    add(ctx, bank, "free", -amount)
    add(ctx, bank, "cover", amount)

def pay(ctx, payer, payee, amount):
    add(ctx, payer, "cover", -amount)
    add(ctx, payee, "free", amount)
    ctx.emit("received", {"payer": payer, "amount": amount}, to = [payee])

def may_read(member, key):
    return key.startswith(member + "/")

may_see_statement = may_read

method(deposit, takes = {"bank": str, "amount": int}, signed_by = ["treasury"])
method(set_aside, takes = {"bank": str, "amount": int}, called_by = ["trade/credits"])
method(pay, takes = {"payer": str, "payee": str, "amount": int}, called_by = ["trade/credits"])
