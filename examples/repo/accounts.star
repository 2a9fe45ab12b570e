# Members' money, on the ledger cash. No member signs a timer's tree, so a borrower signs a mandate when it takes a loan. The repo
# contract may use that once, for no more than was agreed.

def issue(ctx, member, amount):
    ctx.open("account/" + member)
    ctx.credit("account/" + member, amount)

def pay(ctx, to, amount):
    move(ctx, ctx.submitter, to, amount)

def lend(ctx, loan, lender, amount, most):
    ctx.require_signer(lender)
    ctx.insert("mandate/" + loan, {"payer": ctx.submitter, "payee": lender, "most": most})
    move(ctx, lender, ctx.submitter, amount)

def collect(ctx, loan, amount):
    mandate = ctx.get_for_update("mandate/" + loan)
    if mandate == None or amount > mandate["most"]:
        ctx.reject("unauthorized", "no mandate covers that")
    ctx.delete("mandate/" + loan)
    move(ctx, mandate["payer"], mandate["payee"], amount)

def move(ctx, payer, payee, amount):
    ctx.debit("account/" + payer, amount)
    ctx.credit("account/" + payee, amount)

def may_read(member, key):
    return key == "account/" + member

def may_see_statement(member, key):
    return may_read(member, key)

method(issue, takes = {"member": str, "amount": int}, signed_by = ["treasury"])
method(pay, takes = {"to": str, "amount": int}, any_member = True)
method(lend, takes = {"loan": str, "lender": str, "amount": int, "most": int}, called_by = ["repos/repo"])
method(collect, takes = {"loan": str, "amount": int}, called_by = ["repos/repo"])
