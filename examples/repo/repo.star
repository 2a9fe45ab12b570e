# A repurchase agreement, on the ledger repos. The borrower pledges bonds for cash, and interest is posted each midnight. At maturity
# the contract collects what is owed by itself. If the borrower cannot pay, the lender gets the bonds.

def issue(ctx, member, bonds):
    ctx.open("bonds/" + member)
    ctx.credit("bonds/" + member, bonds)

def open(ctx, name, lender, bonds, principal, rate_bp, starts, matures):
    ctx.require_signer(lender)
    start_ms, end_ms = parse_time(starts), parse_time(matures)
    if start_ms == None or end_ms == None or start_ms >= end_ms or rate_bp < 0:
        ctx.reject("invalid", "a repo starts before it matures, on dates such as 2027-01-31, and its rate is not negative")
    repo = {
        "lender": lender, "borrower": ctx.submitter, "bonds": bonds, "principal": principal, "rate_bp": rate_bp,
        "starts": starts, "matures": matures, "interest": 0, "status": "open",
    }
    ctx.insert("repo/" + name, repo)
    ctx.debit("bonds/" + ctx.submitter, bonds)
    ctx.schedule("accrue/" + name, add_days(midnight(start_ms), 1), "accrue", {"name": name})
    ctx.schedule("mature/" + name, end_ms, "mature", {"name": name}, on_reject = "default")
    most = principal + interest(repo, end_ms)
    ctx.call("cash/accounts.lend", {"loan": name, "lender": lender, "amount": principal, "most": most})

def interest(repo, until_ms):
    """Actual days over 360. It is rounded once for the whole period, so that no day's rounding adds up."""
    return divide(repo["principal"] * repo["rate_bp"] * max(days_between(parse_time(repo["starts"]), until_ms), 0), 3600000, "half_even")

def accrue(ctx, name):
    repo = ctx.get_for_update("repo/" + name)
    if ctx.due_ms <= parse_time(repo["matures"]):
        repo["interest"] = interest(repo, ctx.due_ms)
        ctx.put("repo/" + name, repo)
        ctx.emit("accrued", {"repo": name, "date": format_date(ctx.due_ms), "interest": repo["interest"]})
        ctx.schedule(ctx.timer, add_days(ctx.due_ms, 1), "accrue", {"name": name})

def mature(ctx, name):
    collect(ctx, name, ctx.get_for_update("repo/" + name), ctx.due_ms)

def repay(ctx, name):
    repo = ctx.get_for_update("repo/" + name)
    if repo == None or not ctx.signed_by(repo["borrower"]):
        ctx.reject("not_found", "you have borrowed under no such repo")
    ctx.unschedule("mature/" + name)  # This rejects the call if the repo has ended.
    collect(ctx, name, repo, ctx.time_ms)

def collect(ctx, name, repo, until_ms):
    close(ctx, name, repo, until_ms, "repaid", repo["borrower"])
    ctx.call("cash/accounts.collect", {"loan": name, "amount": repo["principal"] + repo["interest"]})

def default(ctx, name):
    repo = ctx.get_for_update("repo/" + name)
    if ctx.rejection == "insufficient":
        close(ctx, name, repo, ctx.due_ms, "defaulted", repo["lender"])
    else:  # That is not the borrower's fault, so it tries again in an hour.
        ctx.schedule(ctx.timer, ctx.due_ms + 3600000, "mature", {"name": name}, on_reject = "default")

def close(ctx, name, repo, until_ms, status, owner):
    repo.update(status = status, interest = interest(repo, min(until_ms, parse_time(repo["matures"]))))
    ctx.put("repo/" + name, repo)
    issue(ctx, owner, repo["bonds"])
    if ctx.scheduled("accrue/" + name) != None:
        ctx.unschedule("accrue/" + name)
    ctx.emit(status, {"repo": name, "owed": repo["principal"] + repo["interest"]}, to = [repo["lender"]])

def may_read(member, key, record):
    return key == "bonds/" + member or (key.startswith("repo/") and member in (record["lender"], record["borrower"]))

method(issue, takes = {"member": str, "bonds": int}, signed_by = ["treasury"])
method(open, any_member = True, takes = {
    "name": str, "lender": str, "bonds": int, "principal": int, "rate_bp": int, "starts": str, "matures": str,
})
method(repay, takes = {"name": str}, any_member = True)

# These have no rule, so only the contract's timers can call them.
method(accrue, takes = {"name": str})
method(mature, takes = {"name": str})
method(default, takes = {"name": str})
