# Takes the payments of the deals that do not need the port, on the port's own ledger.

def fund(ctx, account, amount):
    ctx.open("of/%d" % account)
    ctx.credit("of/%d" % account, amount)

def pay(ctx, payer, payee, amount):
    ctx.debit("of/%d" % payer, amount)
    ctx.credit("of/%d" % payee, amount)

method(fund, takes = {"account": int, "amount": int}, any_member = True)
method(pay, takes = {"payer": int, "payee": int, "amount": int}, called_by = ["title/registry"])
