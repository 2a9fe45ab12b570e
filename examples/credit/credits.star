# Letters of credit. One bank promises to pay another, against a bill of lading for the goods that the credit describes.

def key_of(issuer, number):
    return "credit/%s/%s" % (key_part(issuer), key_part(number))

def fetch(ctx, issuer, number, state):
    """Returns a credit for update. To a bank that it does not name, it looks like one that does not exist."""
    credit = ctx.get_for_update(key_of(issuer, number))
    if credit == None or ctx.submitter not in banks(credit):
        ctx.reject("not_found", "you have no such credit")
    if credit["state"] != state:
        ctx.reject("wrong_state", "the credit is %s, not %s" % (credit["state"], state))
    return credit

def banks(credit):
    return [credit["issuer"], credit["beneficiary"]]

def save(ctx, credit, event):
    ctx.put(key_of(credit["issuer"], credit["number"]), credit)
    ctx.emit(event, credit, to = banks(credit))
    return credit

def check_terms(ctx, amount, days):
    if amount < 1 or days < 1:
        ctx.reject("invalid", "the amount and the days must be at least 1")
    return ctx.time_ms + days * 24 * 3600 * 1000

def issue(ctx, number, beneficiary, amount, goods, days):
    if ctx.get_for_update(key_of(ctx.submitter, number)) != None:
        ctx.reject("invalid", "you have used that number already")
    expires_ms = check_terms(ctx, amount, days)
    ctx.call("cash/accounts.set_aside", {"bank": ctx.submitter, "amount": amount})
    return save(ctx, {
        "number": number, "issuer": ctx.submitter, "beneficiary": beneficiary,
        "amount": amount, "goods": goods, "expires_ms": expires_ms, "revision": 1, "state": "open",
    }, "issued")

def amend(ctx, issuer, number, revision, amount, days):
    """Both banks sign. The revision keeps an amendment from being applied to other terms than those they saw."""
    credit = fetch(ctx, issuer, number, "open")
    for bank in banks(credit):
        ctx.require_signer(bank)
    if credit["revision"] != revision:
        ctx.reject("outdated", "the credit is at revision %d" % credit["revision"])
    expires_ms = check_terms(ctx, amount, days)
    ctx.call("cash/accounts.set_aside", {"bank": issuer, "amount": amount - credit["amount"]})
    credit.update(amount = amount, expires_ms = expires_ms, revision = revision + 1)
    return save(ctx, credit, "amended")

def present(ctx, issuer, number, bill, invoice):
    """The beneficiary gives up the bill, and the credit keeps the digest of its invoice."""
    credit = fetch(ctx, issuer, number, "open")
    ctx.require_signer(credit["beneficiary"])
    if ctx.time_ms > credit["expires_ms"]:
        ctx.reject("lapsed", "the credit has expired")
    ctx.call("shipping/bills.pledge", {"bill": bill, "holder": credit["beneficiary"], "goods": credit["goods"]})
    credit.update(bill = bill, invoice_sha256 = sha256(invoice), state = "presented")
    return save(ctx, credit, "presented")

def pay(ctx, issuer, number):
    """The money and the bill change hands together. The documents have been checked, so either bank may ask."""
    credit = fetch(ctx, issuer, number, "presented")
    paying = ctx.start("cash/accounts.pay", {"payer": issuer, "payee": credit["beneficiary"], "amount": credit["amount"]})
    ctx.call("shipping/bills.hand_over", {"bill": credit["bill"], "to": issuer})
    paying.wait()
    credit["state"] = "paid"
    return save(ctx, credit, "paid")

def lapse(ctx, issuer, number):
    """Gives the cover of an unused credit back."""
    credit = fetch(ctx, issuer, number, "open")
    if ctx.time_ms <= credit["expires_ms"]:
        ctx.reject("too_early", "the credit has not expired")
    ctx.call("cash/accounts.set_aside", {"bank": issuer, "amount": -credit["amount"]})
    credit["state"] = "lapsed"
    return save(ctx, credit, "lapsed")

def may_read(member, key, record):
    return member in banks(record)

CREDIT = {"issuer": str, "number": str}

method(issue, takes = {"number": str, "beneficiary": str, "amount": int, "goods": str, "days": int}, any_member = True)
method(amend, takes = dict(CREDIT, revision = int, amount = int, days = int), any_member = True)
method(present, takes = dict(CREDIT, bill = str, invoice = str), any_member = True)
method(pay, takes = CREDIT, any_member = True)
method(lapse, takes = CREDIT, any_member = True)
