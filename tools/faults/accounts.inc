# What the scripts about members' books after a cut add to cuts.inc. The first argument may name a built calltree.
CALLTREE=${1:+$(realpath "$1")} SEATS=${SEATS:-4}
source "$(dirname "${BASH_SOURCE[0]}")/cuts.inc"

# bank deploys LEDGER/bank.pay, which moves n from the account "payer" to the account "payee" on the ledger "to".
bank() {
  cat >bank.star <<END
def start(ctx):
    for account in ["payer", "payee"]:
        ctx.open(account)
    ctx.credit("payer", 1000)
def top_up(ctx, n):
    ctx.credit("payer", n)
def give(ctx, n):
    ctx.credit("payee", n)
    ctx.emit("paid", {"n": n})
def pay(ctx, n, to):
    ctx.debit("payer", n)
    if to == ctx.ledger:
        give(ctx, n)
    else:
        ctx.call(to + "/bank.give", {"n": n})
def may_read(member, key):
    return True
def may_see_statement(member, key):
    return True
method(start, takes = {}, any_member = True)
method(top_up, takes = {"n": int}, any_member = True)
method(pay, takes = {"n": int, "to": str}, any_member = True)
method(give, takes = {"n": int}, called_by = [$(printf '"%s/bank",' "${ledgers[@]}")])
END
  decree contract bank --source bank.star
  for l in "${ledgers[@]}"; do run call "$l/bank.start" --as bob; done
}
balance() { "$calltree" read "$1" --as bob; }
