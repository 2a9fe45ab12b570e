# A devnet with a small bank, for the scripts that send files of payments. The first argument may name a calltree that is built.
source "$(dirname "${BASH_SOURCE[0]}")/devnet.inc"
root=$PWD
if [[ -n ${1:-} ]]; then must cp "$1" "$calltree"; else must go build -o "$calltree" ./cmd/calltree; fi
cd "$work" || exit 2

# bank LEDGER deploys a contract that pays into balances, and opens those of alice and bob.
bank() {
  cat >bank.star <<'END'
def start(ctx):
    ctx.open("alice")
    ctx.open("bob")
def pay(ctx, payee, amount):
    ctx.open(payee)
    ctx.credit(payee, amount)
def fund(ctx, amount, note = ""):
    ctx.credit("alice", amount)
def may_read(member, key):
    return True
method(start, any_member = True)
method(pay, takes = {"payee": str, "amount": int}, any_member = True)
method(fund, takes = {"amount": int, "note": str}, any_member = True)
END
  must "$calltree" devnet deploy "$1" bank.star
  must "$calltree" call "$1/bank.start" --as x
}

balance() { "$calltree" read "a/bank/$1" --as x; }

# pay FILE ROWS SUM [FLAGS...] names the file by its contents, unless the flags give a name.
pay() { "$calltree" batch "$1" --name "a/x/file-$(cksum <"$1" | cut -d' ' -f1)" --method a/bank.pay --rows "$2" --sum "amount=$3" "${@:4}"; }

fault() {
  echo "FAULT: $*"
  exit 1
}

# gateway MEMBER starts a gateway on a free port, and sets $url.
gateway() {
  "$calltree" gateway --as "$1" --listen 127.0.0.1:0 --token-file token >gateway.log 2>&1 &
  for _ in {1..100}; do
    url=$(awk '/^Gateway/ {print $2}' gateway.log)
    [[ -z $url ]] || return 0
    sleep 0.1
  done
  give_up "the gateway said: $(tail -n 1 gateway.log)"
}
