# What the scripts of this folder share. Each runs from the root of a checkout, and exits with 1 if its fault shows,
# with 0 if it does not, and with 2 if its set-up failed. CONTROL=1 leaves the trigger out.
work=$(mktemp -d) calltree=$work/calltree
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

give_up() {
  echo "The set-up failed: $*"
  exit 2
}

# must COMMAND... leaves the command's output in $work/out.
must() { "$@" >"$work/out" 2>&1 || give_up "$* said: $(tail -n 3 "$work/out")"; }

# start_devnet PACKAGE [FLAGS...] builds that program, and waits for its devnet.
start_devnet() {
  must go build -o "$calltree" "$1"
  export CALLTREE_NETWORK=$work/net XDG_CACHE_HOME=$work/cache XDG_CONFIG_HOME=$work/config
  timeout 300 "$calltree" devnet --dir "$CALLTREE_NETWORK" "${@:2}" >"$work/log" 2>&1 &
  until grep -qs 'are ready' "$work/log"; do
    kill -0 $! 2>/dev/null || give_up "the devnet said: $(tail -n 1 "$work/log")"
    sleep 0.2
  done
}
