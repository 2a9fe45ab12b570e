# Bills of lading. Whoever holds one may collect the goods.

def issue(ctx, bill, holder, goods):
    ctx.insert("bill/" + bill, {"holder": holder, "goods": goods, "pledged": False})
    ctx.emit("issued", {"bill": bill, "goods": goods}, to = [holder])

def pledge(ctx, bill, holder, goods):
    """Keeps a bill from being presented under a second credit."""
    record = ctx.get_for_update("bill/" + bill)
    if record == None or record["holder"] != holder or record["pledged"]:
        ctx.reject("not_found", "you hold no such bill, or have presented it already")
    if record["goods"] != goods:
        ctx.reject("discrepancy", "the bill is for %s, and the credit for %s" % (record["goods"], goods))
    ctx.put("bill/" + bill, dict(record, pledged = True))

def hand_over(ctx, bill, to):
    ctx.put("bill/" + bill, dict(ctx.get_for_update("bill/" + bill), holder = to, pledged = False))
    ctx.emit("handed_over", {"bill": bill, "holder": to}, to = [to, "carrier"])

def may_read(member, key, record):
    return member in ("carrier", record["holder"])

method(issue, takes = {"bill": str, "holder": str, "goods": str}, signed_by = ["carrier"])
method(pledge, takes = {"bill": str, "holder": str, "goods": str}, called_by = ["trade/credits"])
method(hand_over, takes = {"bill": str, "to": str}, called_by = ["trade/credits"])
