# The other ledger. It mints only for tokens that the home ledger locks, and burns what goes back.

def mint(ctx, to, amount):
    for key in ("supply", "balance/" + to):
        ctx.open(key)
        ctx.credit(key, amount)
    ctx.emit("minted", {"to": to, "amount": amount})
    return {"minted": amount}

def redeem(ctx, to, amount):
    ctx.debit("balance/" + ctx.submitter, amount)
    ctx.debit("supply", amount)
    return ctx.forward("home/token.unlock", {"to": to, "amount": amount})

def may_read(member, key):
    return key in ("supply", "balance/" + member)

method(mint, takes = {"to": str, "amount": int}, called_by = ["home/token"])
method(redeem, takes = {"to": str, "amount": int}, any_member = True)
