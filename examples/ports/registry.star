# A register of titles, whose price is paid partly in a token on a chain, and partly in a bank's own database.

def issue(ctx, cargo, embargoed = False):
    ctx.insert("cargo/" + cargo, {"owner": ctx.submitter, "embargoed": embargoed})

def sell(ctx, cargo, tokens, cents):
    title = ctx.get_for_update("cargo/" + cargo)
    if title == None:
        ctx.reject("not_found", "there is no such cargo")
    buyer, seller = ctx.submitter, title["owner"]
    ctx.require_signer(seller)
    on_chain = ctx.start("cash/tokens.transfer", {"token": "COIN", "payer": buyer, "payee": seller, "amount": tokens})
    in_bank = ctx.call("cash/core.pay", {"from": buyer, "to": seller, "amount": cents})
    on_chain.wait()

    # This comes last only to show that both payments are rolled back.
    if title["embargoed"]:
        ctx.reject("embargoed", "the cargo may not change hands")
    ctx.put("cargo/" + cargo, {"owner": buyer, "embargoed": False})
    return in_bank

def may_read(member, key):
    return True

method(issue, takes = {"cargo": str, "embargoed": bool}, any_member = True)
method(sell, takes = {"cargo": str, "tokens": int, "cents": int}, any_member = True)
